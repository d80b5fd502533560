"""A scoped node refuses what it cannot do, and an acknowledged edit is never lost.

UPDATE IGNORE sets a reference to a patient who exists outside the scope. It returns OK, and the edit is on no node and in no conflict. LOAD DATA LOCAL, which
implies IGNORE, omits such rows too. The control omits IGNORE, and gets error 1452.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, report_result, sync_nodes
from queries import try_statement

server = create_patient_server(
    "CREATE TABLE referrals (id INT PRIMARY KEY, patient_id INT, relative_id INT, CONSTRAINT by_patient FOREIGN KEY (patient_id) REFERENCES patients (id), "
    "FOREIGN KEY (relative_id) REFERENCES patients (id))",
    "CALL mesh_set_scope_table('referrals', 'by_patient')",
    "INSERT INTO referrals VALUES (1, 1, NULL)",
)
laptop = create_north_laptop(server)
if isinstance(result := try_statement(laptop, f"UPDATE {'' if IS_CONTROL else 'IGNORE'} referrals SET relative_id = 2"), SqlError):
    report_result(True, "a refusal or relative_id=2", result)
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT relative_id FROM referrals", [["2"]])
