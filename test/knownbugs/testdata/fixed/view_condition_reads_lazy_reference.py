"""A query of a lazy value "never returns NULL or other bytes" (docs/concepts/lazy-values.md), and a write through a view changes only the view's rows.

A view omits the notes that contain 'SEALED'. REPLACE through it, on the key of a sealed note, must fail with error 1062. The view's condition is instead
tested on the text `<lazy text, ... bytes, sha256 ...>`, so the sealed note is deleted. ON DUPLICATE KEY UPDATE behaves alike.
The control has no lazy policy.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statement

(node,) = create_cluster(
    1,
    f"CREATE TABLE notes (id INT PRIMARY KEY, body LONGTEXT COMMENT '{'' if IS_CONTROL else 'mesh:merge=lazy'}')",
    "INSERT INTO notes VALUES (1, CONCAT('SEALED ', REPEAT('n', 20000)))",
    "CREATE VIEW open_notes AS SELECT * FROM notes WHERE body NOT LIKE '%SEALED%' WITH CHECK OPTION",
)
result = try_statement(node, "REPLACE INTO open_notes VALUES (1, 'other')")
prefix = node.get_value("SELECT LEFT(body, 6) FROM notes")
report_result(prefix == "SEALED", "an error, and body='SEALED...'", f"result={result}, body={prefix!r}")
