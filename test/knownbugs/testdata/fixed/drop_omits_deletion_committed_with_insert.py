#!/usr/bin/env python3
"""Between a copy and its drop, a transaction deletes Ann from the old table and inserts an unrelated row into the new one. Ann returns without a conflict.

newClearingTest compares only the counts of a commit's deletions and inserts, not their keys. The control commits the two statements separately.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Cy')")
server.set_drop_cutoff()
server.commit_statements("CREATE TABLE people (id BIGINT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO people SELECT * FROM patients")
sync_nodes(server, laptop)
statements: list[str] = ["DELETE FROM patients WHERE id = 1", "INSERT INTO people VALUES (7, 'Eve')"]
laptop.commit_statements(*(statements if IS_CONTROL else ["BEGIN", *statements, "COMMIT"]))
sync_nodes(server, laptop)
server.run_query("DROP TABLE patients")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name FROM people WHERE id = 1", [])
