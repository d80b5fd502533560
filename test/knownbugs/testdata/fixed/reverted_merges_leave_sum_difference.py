"""A branch adds 5 to a sum of 100, is merged, reverts that, and is merged again. The reverts of both merges must give 100 or a conflict.

In the order of the merges, they gave 105 without a conflict. CASE_CONTROL=1 reverts the second merge first.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
update: str = a.commit_statements("CALL mesh_branch('audit')", "USE `main@audit`", "UPDATE stock SET quantity = quantity + 5")
first: str = a.commit_statements("USE main", "CALL mesh_merge('audit')")
second: str = a.commit_statements("USE `main@audit`", f"CALL mesh_revert('{update}')", "USE main", "CALL mesh_merge('audit')")
for merge in (second, first) if IS_CONTROL else (first, second):
    a.run_query(f"CALL mesh_revert('{merge}')")
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["100"]])
