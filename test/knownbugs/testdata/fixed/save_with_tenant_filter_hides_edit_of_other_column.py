"""A form saves two added columns by key and a soft-delete filter, and changes only priority. Its unchanged status counts as a backfill, and hides another node's edit.

Both edits must be shown; the first assignment of the default opens a conflict. The control omits `deleted_at IS NULL`.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import advance_clock
from queries import list_conflicts

first, second = create_cluster(
    2,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, deleted_at DATETIME)",
    "INSERT INTO prescriptions VALUES (1, NULL)",
    "ALTER TABLE prescriptions ADD status VARCHAR(10) DEFAULT 'active', ADD priority INT DEFAULT 0",
)
first.run_query("UPDATE prescriptions SET status = 'stopped' WHERE id = 1")
advance_clock()
second.run_query("UPDATE prescriptions SET status = 'active', priority = 2 WHERE id = 1" + ("" if IS_CONTROL else " AND deleted_at IS NULL"))
sync_nodes(first, second)
expected, actual = ([["stopped", "2"]], [["update", "prescriptions", "[1]"]]), (first.run_query("SELECT status, priority FROM prescriptions"), list_conflicts(first))
report_result(actual == expected, f"(rows, conflicts)={expected}", actual)
