"""A bulk resolution resolves the selected conflicts as one commit, for a laptop with 50,000 changes too.

A migration drops two columns, while a laptop edits one in 20,000 rows and the other in the last row. `keep` and `restore` of the table's conflicts both fail with
"a schema change cannot follow row changes in one transaction", because the second drop is in the second batch. The control has 2,000 rows.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

ROW_COUNT = 2000 if IS_CONTROL else 20000
server, laptop = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, weight INT, height INT)")
server.insert_rows("visits:id,patient_id", ROW_COUNT, lambda key: f"{key},1")
sync_nodes(server, laptop)
laptop.commit_statements("UPDATE visits SET weight = 70", f"UPDATE visits SET height = 170 WHERE id = {ROW_COUNT - 1}")
server.run_query("ALTER TABLE visits DROP weight, DROP height")
sync_nodes(server, laptop)
try:
    server.run_query("CALL mesh_resolve_all('restore', '--table=visits')")
    actual = server.run_query("SELECT COUNT(weight), COUNT(height) FROM visits")
except SqlError as error:
    actual = error
report_result(actual == [[str(ROW_COUNT), "1"]], f"weight_count={ROW_COUNT}, height_count=1", actual)
