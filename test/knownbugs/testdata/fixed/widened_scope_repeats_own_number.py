"""A laptop numbers the visits of a patient with MAX + 1. A bundle widens its scope while one visit is unsent, and hides that visit.

The patient is in both scopes, and the next MAX + 1 on the same laptop repeats the number without a conflict. CASE_CONTROL=1 keeps the scope.
Refusing the bundle, as bde5e1b8 does, or the second insert is correct.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict
from nodes import send_bundle, sync_checked
from queries import try_statement

INSERT = "INSERT INTO visits SELECT {}, 1, 'next', MAX(dose) + 1 FROM visits WHERE patient_id = 1"
server = create_clinic_server("CALL mesh_set_scope('both', '[1, 2]')")
laptop = create_north_laptop(server)
if not IS_CONTROL:
    server.run_query("CALL mesh_assign_scope('laptop', 'both')")
send_bundle(laptop, server).check_returncode()
laptop.run_query(INSERT.format(11))
send_bundle(server, laptop)
try_statement(laptop, INSERT.format(12))
sync_checked(laptop, server)
assert_rows_or_conflict(server, "SELECT dose FROM visits WHERE patient_id = 1 ORDER BY id", [["5"], ["6"], ["7"]], [["5"], ["6"]])
