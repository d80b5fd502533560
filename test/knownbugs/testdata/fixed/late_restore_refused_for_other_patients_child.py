"""One statement deletes two patients. A visit of patient 2 was edited while the laptop was offline. After gc, the laptop must
restore patient 1, because it holds that patient and all of its visits unchanged. The control omits the edit of the visit.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

QUERY = "SELECT phone, note FROM patients JOIN visits ON patient_id = patients.id"
server, laptop, witness = create_cluster(
    3,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(20)," " CONSTRAINT visit_patient FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1, 'a'), (2, 'b')",
    "INSERT INTO visits VALUES (10, 1, 'first'), (20, 2, 'second')",
)
if not IS_CONTROL:
    server.run_query("UPDATE visits SET note = 'edited' WHERE id = 20")
server.run_query("DELETE FROM patients")
laptop.run_query("UPDATE patients SET phone = 'offline' WHERE id = 1")
sync_nodes(server, witness)
server.run_command("gc", "--older-than", "0s")
sync_nodes(server, laptop)
try:
    laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
    actual = laptop.run_query(QUERY)
except SqlError as error:
    actual = error.args[1]
expected = [["offline", "first"]]
report_result(actual == expected, expected, actual)
