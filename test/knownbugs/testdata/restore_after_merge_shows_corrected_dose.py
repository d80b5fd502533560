#!/usr/bin/env python3
# A branch corrects a dose, and later deletes the prescription. After the merge, `restore` shows the dose from before the correction,
# with no conflict. The control runs the statements on the node.
import os

from harness import create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT, note INT)", "INSERT INTO prescriptions VALUES (1, 500, 0)"
)
server.commit_statements(
    "CALL mesh_branch('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "UPDATE prescriptions SET dose = 50",
    "DELETE FROM prescriptions",
    "USE main",
    "CALL mesh_merge('cleanup')",
)
laptop.run_query("UPDATE prescriptions SET note = 1")
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
dose, conflict_count = server.get_value("SELECT dose FROM prescriptions"), int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(dose == "50" or conflict_count > 0, "dose=50 or a conflict", f"dose={dose}, conflict_count={conflict_count}")
