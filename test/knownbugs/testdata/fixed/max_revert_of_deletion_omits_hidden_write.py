"""Two nodes write 31 and 61 to a `max` cell. The row is deleted, and the deletion and then 61 are reverted. 31 must show, or be in a conflict (B2, M2).

The cell shows 0 without a conflict. CASE_CONTROL=1 omits the deletion and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
b.run_query("UPDATE readings SET peak = 31")
mistake: str = a.commit_statements("UPDATE readings SET peak = 61")
sync_nodes(a, b)
if not IS_CONTROL:
    deletion: str = a.commit_statements("DELETE FROM readings")
    a.run_query(f"CALL mesh_revert('{deletion}')")
a.run_query(f"CALL mesh_revert('{mistake}')")
sync_nodes(a, b)
assert_rows_or_conflict(b, "SELECT peak FROM readings", [["31"]])
