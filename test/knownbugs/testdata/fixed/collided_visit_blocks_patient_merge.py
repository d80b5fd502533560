"""In a cluster with scopes, a visit with two concurrent inserts cannot move to another patient of the same clinic, so a merge of the two patients fails.

In the control the two visits have different keys.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result, sync_nodes
from queries import try_statement

server = create_clinic_server("INSERT INTO patients (id, clinic) VALUES (3, 1)")
laptop = create_north_laptop(server)
laptop.run_query("INSERT INTO visits VALUES (11, 1, 'first', 1)")
server.run_query(f"INSERT INTO visits VALUES ({12 if IS_CONTROL else 11}, 1, 'second', 1)")
sync_nodes(laptop, server)
result = try_statement(laptop, "UPDATE visits SET patient_id = 3 WHERE patient_id = 1")
report_result(isinstance(result, int), "a count of moved visits", result)
