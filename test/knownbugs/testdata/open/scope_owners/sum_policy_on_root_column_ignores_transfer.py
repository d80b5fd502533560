"""If the root's column has the policy `sum`, a patient who is transferred stays in the former scope, which gets the later values.

Promise: a scoped node gets no value of another scope. Either `mesh_set_policy` or `mesh_set_scope_root` could refuse the combination.

In the control the column has the default policy.
"""

from clinics import assert_no_south_value, create_clinic_server, create_north_laptop
from harness import IS_CONTROL, sync_nodes
from queries import try_statement

server = create_clinic_server()
if not IS_CONTROL:
    try_statement(server, "CALL mesh_set_policy('patients', 'clinic', 'sum')")
laptop = create_north_laptop(server)
server.run_query("UPDATE patients SET clinic = 2 WHERE id = 1")
sync_nodes(laptop, server)
server.run_query("INSERT INTO visits VALUES (11, 1, 'SOUTH note', 1)")
sync_nodes(laptop, server)
assert_no_south_value(laptop, "patients", "visits")
