#!/usr/bin/env python3
# A branch corrects a code that a foreign key refers to, and later deletes the row. After the merge, `restore` shows the code from before
# the correction, with no conflict. The control runs the statements on the node.
import os

from harness import create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, code INT UNIQUE, note INT)",
    "CREATE TABLE refills (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES prescriptions (code))",
    "INSERT INTO prescriptions VALUES (1, 500, 0)",
)
server.commit_statements(
    "CALL mesh_branch('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "UPDATE prescriptions SET code = 50",
    "DELETE FROM prescriptions",
    "USE main",
    "CALL mesh_merge('cleanup')",
)
laptop.run_query("UPDATE prescriptions SET note = 1")
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
code, conflict_count = server.get_value("SELECT code FROM prescriptions"), int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(code == "50" or conflict_count > 0, "code=50 or a conflict", f"code={code}, conflict_count={conflict_count}")
