"""A revert of be1e750 outranks every concurrent revert of the new release, so a reverted mistake is shown again.

With CASE_CONTROL=1, the laptop reverts after its upgrade. MESHDB_FORMAT_2 is a binary of be1e750.
"""

import os

import harness
from harness import create_cluster, report_result, sync_nodes

has_trigger = not os.environ.get("CASE_CONTROL")
tested_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_2"]


def upgrade_nodes() -> None:
    harness.BINARY = tested_binary
    for node in harness.NODES:
        node.stop_process()
        node.start_process()


server, laptop = create_cluster(2, "CREATE TABLE doses (id INT PRIMARY KEY, amount INT)", "INSERT INTO doses VALUES (1, 10)")
first_id, second_id = (server.commit_statements(f"UPDATE doses SET amount = {amount}") for amount in (500, 600))
sync_nodes(server, laptop)
if not has_trigger:
    upgrade_nodes()
laptop.run_query(f"CALL mesh_revert('{second_id}')")
upgrade_nodes()
server.commit_statements(f"CALL mesh_revert('{second_id}')", f"CALL mesh_revert('{first_id}')")
sync_nodes(server, laptop)
amount = server.get_value("SELECT amount FROM doses")
report_result(amount == "10", 10, f"{amount}, conflict_count={server.get_value('SELECT COUNT(*) FROM mesh_conflicts')}")
