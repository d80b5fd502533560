"""A change that a branch has undone does not undo the same change on any node (history.md, "Merging schema changes").

An analyst drops a trigger on a laptop's branch for a bulk load, reverts that drop, and merges. Meanwhile a server drops the trigger for good. After a sync the
trigger is back on both nodes and changes new rows, and no conflict says so. The control syncs before the merge.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2, "CREATE TABLE doses (id INT PRIMARY KEY, milligrams INT)", "CREATE TRIGGER convert_grams BEFORE INSERT ON doses FOR EACH ROW SET NEW.milligrams = NEW.milligrams * 1000"
)
drop = laptop.commit_statements("CALL mesh_branch('load')", "USE `main@load`", "DROP TRIGGER convert_grams")
laptop.commit_statements("INSERT INTO doses VALUES (1, 500)", f"CALL mesh_revert('{drop}')", "USE main")
server.run_query("DROP TRIGGER convert_grams")
if IS_CONTROL:
    sync_nodes(server, laptop)
laptop.run_query("CALL mesh_merge('load')")
sync_nodes(server, laptop)
server.run_query("INSERT INTO doses VALUES (2, 5)")
assert_rows_or_conflict(server, "SELECT milligrams FROM doses WHERE id = 2", [["5"]])
