"""The review list has each row that was written after the target but without the revert; an open transaction has seen only its snapshot (history.md).

Two patients were merged by mistake. On a scoped laptop, a REPEATABLE READ transaction inserts a prescription for the merged patient. The server reverts the merge,
the laptop syncs, and the transaction commits. The prescription is on no review list. A full laptop lists it. The control commits before the sync.
"""

from types import SimpleNamespace

from harness import IS_CONTROL, Node, SqlError, create_cluster, report_result, sync_nodes

(server,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, allergy VARCHAR(20))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 1, 'penicillin'), (2, 1, 'none')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
merge = server.commit_statements("BEGIN", "UPDATE patients SET allergy = 'none' WHERE id = 1", "DELETE FROM patients WHERE id = 2", "COMMIT")
laptop = Node("laptop", SimpleNamespace(sync_address=server.sync_address, run_command=lambda *arguments: server.run_command(*arguments, "--scope", "north")))
session = laptop.open_connection()
for statement in ("BEGIN", "SELECT allergy FROM patients WHERE id = 1", "INSERT INTO prescriptions VALUES (1, 1, 'penicillin')"):
    session.run_query(statement)
if IS_CONTROL:
    session.run_query("COMMIT")
revert = server.commit_statements(f"CALL mesh_revert('{merge}')")
sync_nodes(laptop, server)
try:
    session.run_query("COMMIT")
except SqlError as error:
    report_result(error.args[0] == 1213, "error 1213 or a listed prescription", error)
sync_nodes(laptop, server)
review_list = server.run_query(f"CALL mesh_review('{revert}')")
report_result("prescriptions" in repr(review_list), "prescription 1 on the review list", review_list)
