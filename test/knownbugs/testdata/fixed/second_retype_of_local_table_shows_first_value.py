"""In a node-local table, '007' shows as 7 under INT, and as '007' again under a later VARCHAR. The control uses a replicated table."""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE codes (id INT PRIMARY KEY, code VARCHAR(9))" + ("" if IS_CONTROL else " COMMENT 'mesh:local'"), "INSERT INTO codes VALUES (1, '007')")
node.commit_statements("ALTER TABLE codes MODIFY code INT", "ALTER TABLE codes MODIFY code VARCHAR(9)")
code = node.get_value("SELECT code FROM codes")
report_result(code == "7", "code='7'", f"code={code!r}")
