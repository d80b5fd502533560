"""An UPDATE by key that changes one added column and repeats the NULL of another hides a concurrent edit of the second.

The nodes changed different columns, but the statement counts as a backfill: allergy shows NULL, in an `update` conflict.
Both edits must be shown; the first assignment of the default opens a conflict. The control has both columns in CREATE TABLE.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import advance_clock
from queries import count_conflicts

COLUMNS = ["phone VARCHAR(20)", "allergy VARCHAR(20)"]
server, laptop = create_cluster(
    2,
    f"CREATE TABLE patients ({', '.join(['id INT PRIMARY KEY', 'name VARCHAR(20)'] + (COLUMNS if IS_CONTROL else []))})",
    "INSERT INTO patients (id, name) VALUES (1, 'Ann')",
    *([] if IS_CONTROL else [f"ALTER TABLE patients ADD {column}" for column in COLUMNS]),
)
laptop.run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
advance_clock()
server.run_query("UPDATE patients SET phone = '555', allergy = NULL WHERE id = 1")
sync_nodes(server, laptop)
expected, actual = ([["555", "penicillin"]], 0 if IS_CONTROL else 1), (server.run_query("SELECT phone, allergy FROM patients"), count_conflicts(server))
report_result(actual == expected, f"(rows, conflict_count)={expected}", actual)
