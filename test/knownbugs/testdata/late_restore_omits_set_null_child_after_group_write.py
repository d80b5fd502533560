#!/usr/bin/env python3
# A deletion sets two references to NULL, and one of those children then gets an edit of another column in the group of its reference.
# After gc, a late laptop's `restore` reattaches only the other child, with no conflict. dce91a5 refuses the restore. The control omits
# gc.
import os

from harness import SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop, witness = create_cluster(
    3,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', '11'), (2, 'Bob', '22')",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT COMMENT 'mesh:group=care', dose INT COMMENT 'mesh:group=care', FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 1, 0), (8, 1, 0), (9, 2, 0)",
)
laptop.run_query("UPDATE patients SET name = 'Anne' WHERE id = 1")
server.commit_statements("DELETE FROM patients WHERE id = 1", "UPDATE visits SET dose = 1 WHERE id = 7")
sync_nodes(server, witness)
if not IS_CONTROL:
    server.run_command("gc", "--older-than", "0s")
sync_nodes(server, laptop)
try:
    laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
except SqlError as error:
    report_result("gc removed" in str(error), "a refusal that names gc", error)
assert_rows_or_conflict(laptop, "SELECT COUNT(*) FROM visits WHERE patient = 1", [["2"]])
