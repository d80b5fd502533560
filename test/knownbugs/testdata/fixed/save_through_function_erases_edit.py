"""An application saves a row, and passes its empty, unchanged field through a stored function. Under latest, that erases another node's edit without a conflict.

classifyInputs counts any stored function as a read of another table. The control uses the built-in TRIM.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)")
server.commit_statements(
    "ALTER TABLE orders ADD phone VARCHAR(20) COMMENT 'mesh:merge=latest', ADD note VARCHAR(20)",
    "CREATE FUNCTION clean_text(content TEXT) RETURNS TEXT DETERMINISTIC NO SQL RETURN TRIM(content)",
)
sync_nodes(server, laptop)
server.run_query("UPDATE orders SET phone = '555' WHERE id = 1")
function: str = "TRIM" if IS_CONTROL else "clean_text"
laptop.run_query(f"UPDATE orders SET phone = {function}(NULL), note = {function}('called') WHERE id = 1")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT phone, note FROM orders WHERE id = 1", [["555", "called"]])
