"""A compare-and-set of several rows is taken for a backfill while the cells have the default of ADD COLUMN (M6, B6; commit ea7c7a58).

Two nodes each book one of 10 beds, and both show 9 free beds without a conflict. conflicts.md counts "a number that the UPDATE compares
along with a unique key of the row" as computed. The control declares the column in CREATE TABLE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

COLUMN = "free_beds INT NOT NULL DEFAULT 10"
a, b = create_cluster(
    2,
    f"CREATE TABLE wards (id INT PRIMARY KEY, capacity INT{', ' + COLUMN if IS_CONTROL else ''})",
    "INSERT INTO wards (id, capacity) VALUES (1, 10), (2, 10)",
    *([] if IS_CONTROL else [f"ALTER TABLE wards ADD COLUMN {COLUMN}"]),
)
for node in (a, b):
    node.run_query("UPDATE wards SET free_beds = capacity - 1 WHERE id IN (1, 2) AND free_beds = 10")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT free_beds FROM wards", [["8"], ["8"]])
