"""A foreign key that closes a cycle after `gc` makes `restore` refuse conflicts whose rows `gc` has kept (R4, R5).

3,000 patients are deleted with their visits, and 300 have a concurrent edit. CASE_CONTROL=1 omits the second foreign key.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import run_checked
from queries import get_error_code

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone INT, last_visit INT)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES " + ",".join(f"({index}, 0, NULL)" for index in range(3000)),
    "INSERT INTO visits SELECT id, id FROM patients",
)
laptop.run_query("UPDATE patients SET phone = 1 WHERE id < 300")
server.run_query("DELETE FROM patients")
sync_nodes(server, laptop)
run_checked(server, "gc", "--older-than", "0s")
if not IS_CONTROL:
    server.run_query("ALTER TABLE patients ADD FOREIGN KEY (last_visit) REFERENCES visits (id) ON DELETE SET NULL")
actual = [get_error_code(server, "CALL mesh_resolve_all('restore')"), server.get_value("SELECT COUNT(*) FROM visits")]
report_result(actual == [None, "300"], [None, "300"], actual)
