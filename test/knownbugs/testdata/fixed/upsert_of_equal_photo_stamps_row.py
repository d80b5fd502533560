"""An upsert that changes no value affects 0 rows and leaves ON UPDATE CURRENT_TIMESTAMP alone, whatever a column's policy.

ON DUPLICATE KEY UPDATE assigns the photo that the row has already, from another expression than VALUES(). The new bytes are compared with the text
`<lazy binary, ...>`, so the row counts as changed and gets a new timestamp. The control has no lazy policy.
"""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(
    1,
    f"CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB COMMENT '{'' if IS_CONTROL else 'mesh:merge=lazy'}', changed_at TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP)",
    "INSERT INTO photos VALUES (1, REPEAT('a', 20000), NULL)",
)
row_count = node.run_query("INSERT INTO photos (id) VALUES (1) ON DUPLICATE KEY UPDATE image = REPEAT('a', 20000)")
changed_at = node.get_value("SELECT changed_at FROM photos")
report_result(row_count == 0 and changed_at is None, "row_count=0, changed_at=None", f"row_count={row_count}, changed_at={changed_at}")
