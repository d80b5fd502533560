#!/usr/bin/env python3
"""A branch deletes one of two rows that share a UNIQUE value. Its merge leaves that row shown, although the node has changed nothing since.

The branch leaves the row's child in a conflict, and the merge takes that child for an edit. The control omits the child.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, chart INT UNIQUE)",
    "CREATE TABLE visits (id INT PRIMARY KEY, chart INT, FOREIGN KEY (chart) REFERENCES patients (chart) ON DELETE CASCADE)",
)
server.run_query("INSERT INTO patients VALUES (1, 7)")
if not IS_CONTROL:
    server.run_query("INSERT INTO visits VALUES (1, 7)")
laptop.run_query("INSERT INTO patients VALUES (2, 7)")
sync_nodes(server, laptop)
server.commit_statements("CALL mesh_branch('cleanup')", "DELETE FROM `main@cleanup`.patients WHERE id = 1", "CALL mesh_merge('cleanup')")
rows = server.run_query("SELECT id FROM patients ORDER BY id")
report_result(rows == [["2"]], [["2"]], f"{rows}, conflicts={list_conflicts(server)}")
