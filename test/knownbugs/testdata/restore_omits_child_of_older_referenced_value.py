#!/usr/bin/env python3
# A server corrects a code that a foreign key refers to, and deletes the row. A laptop adds a child under the older code, and deletes the row
# too. `restore` returns the row without that child, with no conflict. The control does not correct the code.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop, editor = create_cluster(
    3,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, code INT UNIQUE, note INT)",
    "CREATE TABLE refills (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES prescriptions (code) ON DELETE CASCADE)",
    "INSERT INTO prescriptions VALUES (1, 500, 0)",
)
if not IS_CONTROL:
    server.run_query("UPDATE prescriptions SET code = 50")
server.run_query("DELETE FROM prescriptions")
laptop.commit_statements("INSERT INTO refills VALUES (8, 500)", "DELETE FROM prescriptions")
editor.run_query("UPDATE prescriptions SET note = 1")
sync_nodes(server, laptop, editor)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
assert_rows_or_conflict(server, "SELECT id FROM refills", [["8"]])
