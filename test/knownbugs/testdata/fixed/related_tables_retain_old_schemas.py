"""A node's memory follows its data (docs/reference/limits.md, Memory).

A migration creates 800 related tables, ten times the brief's number, and writes one row to each as it goes. The node keeps each table's definition of that
moment until it restarts, and through the foreign keys all other tables of that moment. So its memory grows with the square of the table count, while a peer
holds the same data in 0.1 GB. CASE_CONTROL=1 creates all tables before it writes the rows.
"""

from harness import IS_CONTROL, Node, report_result

TABLE_COUNT, RSS_LIMIT_MB = 800, 500

node, definitions, inserts = Node("server"), [], []
for index in range(TABLE_COUNT):
    parents = [index - 1, index // 2, 0] if index else []
    definitions.append(
        f"CREATE TABLE table_{index} (id INT PRIMARY KEY, name VARCHAR(40)"
        + "".join(f", parent_{number} INT, FOREIGN KEY (parent_{number}) REFERENCES table_{parent} (id)" for number, parent in enumerate(parents))
        + ")"
    )
    inserts.append(f"INSERT INTO table_{index} VALUES (1, 'first'{', 1' * len(parents)})")
for statement in definitions + inserts if IS_CONTROL else [statement for pair in zip(definitions, inserts) for statement in pair]:
    node.run_query(statement)
    if node.peak_rss_mb > RSS_LIMIT_MB:
        break
table_count = len(node.run_query("SHOW TABLES LIKE 'table%'"))
report_result(node.peak_rss_mb <= RSS_LIMIT_MB, f"table_count={TABLE_COUNT} with peak_rss_mb<={RSS_LIMIT_MB}", f"table_count={table_count} with peak_rss_mb={node.peak_rss_mb}")
