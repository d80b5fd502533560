"""A read of a lazy value never gives other bytes.

A trigger tests OLD.body in a HAVING clause, and names that column nowhere else. In an upsert, the test runs on the text `<lazy text, ... bytes, sha256 ...>`,
so the trigger omits its row. The control has no lazy policy.
"""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(
    1,
    f"CREATE TABLE notes (id INT PRIMARY KEY, title VARCHAR(80), body LONGTEXT COMMENT '{'' if IS_CONTROL else 'mesh:merge=lazy'}')",
    "CREATE TABLE alerts (note_id INT, note_count INT)",
    "INSERT INTO notes VALUES (1, 'first', CONCAT('SEALED ', REPEAT('n', 20000)))",
    "CREATE TRIGGER alert_update AFTER UPDATE ON notes FOR EACH ROW INSERT INTO alerts SELECT OLD.id, COUNT(*) FROM notes HAVING OLD.body LIKE 'SEALED%'",
    "INSERT INTO notes (id, title) VALUES (1, 'second') ON DUPLICATE KEY UPDATE title = VALUES(title)",
)
rows = node.run_query("SELECT * FROM alerts")
report_result(rows == [["1", "1"]], [["1", "1"]], rows)
