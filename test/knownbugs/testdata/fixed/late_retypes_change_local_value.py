"""A server retypes a column to INT and back. An offline laptop inserts '007' into the node-local table under VARCHAR, and then syncs.
The value must stay '007', as it does in a replicated table, which is the control.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE codes (id INT PRIMARY KEY, code VARCHAR(9))" + ("" if IS_CONTROL else " COMMENT 'mesh:local'"))
server.commit_statements("ALTER TABLE codes MODIFY code INT", "ALTER TABLE codes MODIFY code VARCHAR(9)")
laptop.run_query("INSERT INTO codes VALUES (1, '007')")
sync_nodes(server, laptop)
assert_rows_or_conflict(laptop, "SELECT code FROM codes", [["007"]])
