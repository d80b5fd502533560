"""Equal values of one cell conflict if one was computed from the cell, and "the primary key is a cell too" (conflicts.md).

Two nodes each postpone an appointment by `day = day + INTERVAL 7 DAY`, where `day` is part of the primary key. It moves by 7 days, with no conflict.
The control leaves `day` out of the primary key, and gets an `update` conflict.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

primary_key = "patient_id" if IS_CONTROL else "patient_id, day"
a, b = create_cluster(2, f"CREATE TABLE appointments (patient_id INT, day DATE, PRIMARY KEY ({primary_key}))", "INSERT INTO appointments VALUES (1, '2026-03-01')")
for node in (a, b):
    node.run_query("UPDATE appointments SET day = day + INTERVAL 7 DAY WHERE patient_id = 1")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT day FROM appointments", [["2026-03-15"]])
