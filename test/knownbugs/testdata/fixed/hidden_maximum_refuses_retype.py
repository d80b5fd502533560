"""A version that the policy max has hidden, and that no query shows, makes a retype fail with error 1265. In the control it fits the new type."""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import try_statement

server, laptop = create_cluster(2, "CREATE TABLE scores (id INT PRIMARY KEY, score INT COMMENT 'mesh:merge=max')", "INSERT INTO scores VALUES (1, -900)")
server.run_query("UPDATE scores SET score = 10")
laptop.run_query(f"UPDATE scores SET score = {-8 if IS_CONTROL else -800}")
sync_nodes(server, laptop)
try_statement(server, "ALTER TABLE scores MODIFY score TINYINT COMMENT 'mesh:merge=max'")
column_type = server.run_query("SHOW COLUMNS FROM scores")[1][1]
report_result(column_type == "tinyint", "column_type='tinyint'", f"column_type={column_type!r}")
