"""Two nodes each lower a stock of 10, in an added column, to 9 by a compare-and-set that finds its row through a join.

The statement counts as a resumable backfill, so the equal values merge without a conflict (M6). CASE_CONTROL=1 selects the row by its key.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

nodes = create_cluster(
    2,
    "CREATE TABLE drugs (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE)",
    "CREATE TABLE stock (drug_id INT PRIMARY KEY)",
    "INSERT INTO drugs VALUES (1, 'insulin')",
    "ALTER TABLE stock ADD quantity INT NOT NULL DEFAULT 0",
    "INSERT INTO stock VALUES (1, 10)",
)
for node in nodes:
    join, condition = ("", "drug_id = 1") if IS_CONTROL else ("JOIN drugs ON drugs.id = drug_id", "code = 'insulin'")
    node.run_query(f"UPDATE stock {join} SET quantity = 9 WHERE {condition} AND quantity = 10")
sync_nodes(*nodes)
assert_rows_or_conflict(nodes[0], "SELECT quantity FROM stock", [["8"]])
