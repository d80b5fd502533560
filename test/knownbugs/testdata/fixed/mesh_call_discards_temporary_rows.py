"""A mesh_ call is refused in a transaction with changes, and a temporary table keeps its rows until its connection ends.

Under autocommit = 0, the default of PyMySQL and MySQLdb, a script saves phone numbers in a temporary table and then calls mesh_revert. The call succeeds and
silently rolls the saved rows back, so the later statement that should write them again changes nothing. A dry run does the same. The control commits before the call.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann', '111')")
target = node.commit_statements("UPDATE patients SET name = 'wrong', phone = '222'")
node.run_query("SET autocommit = 0")
node.run_query("CREATE TEMPORARY TABLE saved AS SELECT id, phone FROM patients")
if IS_CONTROL:
    node.run_query("COMMIT")
try:
    node.run_query(f"CALL mesh_revert('{target}')")
except SqlError as error:
    report_result(error.args[0] == 1179, "a refusal with error 1179, or the saved row", error)
node.commit_statements("UPDATE patients JOIN saved USING (id) SET patients.phone = saved.phone", "COMMIT")
rows = node.run_query("SELECT name, phone FROM patients")
report_result(rows == [["Ann", "222"]], "a refusal of the call, or [['Ann', '222']]", f"{rows}, saved={node.run_query('SELECT * FROM saved')}")
