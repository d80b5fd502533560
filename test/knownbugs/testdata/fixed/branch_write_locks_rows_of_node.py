"""A branch is private, and the reads of a write, apart from its own search, lock nothing (sql-transactions.md).

An analyst's transaction deletes branch rows with a subquery on the node's table of the same name. That takes exclusive locks on all of the node's patients, so each
edit and insert of the clinic waits until the analyst commits, or fails with error 1205. The control reads a node table of another name.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

SOURCE = "archive" if IS_CONTROL else "patients"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, '111'), (2, '222')",
    "CREATE TABLE archive LIKE patients",
    "INSERT INTO archive SELECT * FROM patients",
    "CALL mesh_branch('study')",
    "SET innodb_lock_wait_timeout = 1",
)
analyst = node.open_connection()
analyst.run_query("BEGIN")
analyst.run_query(f"DELETE FROM `main@study`.patients WHERE id IN (SELECT id FROM main.{SOURCE} WHERE id > 0)")
errors = []
for statement in (f"UPDATE {SOURCE} SET phone = '333' WHERE id = 1", f"INSERT INTO {SOURCE} VALUES (3, '444')"):
    try:
        node.run_query(statement)
    except SqlError as error:
        errors.append(error.args[0])
report_result(not errors, "the node's UPDATE and INSERT succeed without a wait", f"errors={errors}")
