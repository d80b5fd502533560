#!/usr/bin/env python3
"""A laptop widens a column, writes a value that needs the new type, and loses the `ALTER` to damage. `repair --peer` commits that value under the old type
and sends it. Every scan of the table then fails on the undamaged server too, with no conflict. CASE_CONTROL=1 omits the damage."""

import glob
import os
import signal

from harness import SqlError, create_cluster, print_line, report_result, sync_nodes

NEW_TYPE, VALUE = os.environ.get("NEW_TYPE", "VARCHAR(20)"), os.environ.get("VALUE", "'5 mg'")
laptop, server = create_cluster(2, "CREATE TABLE patient (id INT PRIMARY KEY, dose INT)", "INSERT INTO patient VALUES (1, 10), (2, 10)")
sync_nodes(laptop, server)
laptop.stop_process()
laptop.start_process()
laptop.commit_statements(
    "SET mesh_message = 'DAMAGED-RECORD'",
    f"ALTER TABLE patient MODIFY dose {NEW_TYPE}",
    "SET mesh_message = ''",
    f"UPDATE patient SET dose = {VALUE} WHERE id = 1",
)
laptop.stop_process(signal.SIGKILL)
for path in glob.glob(laptop.directory + "/store/*.log") * (not os.environ.get("CASE_CONTROL")):
    with open(path, "r+b") as file:
        if (offset := file.read().find(b"DAMAGED-RECORD")) >= 0:
            file.seek(offset)
            file.write(bytes(8))
result = laptop.run_command("repair", "--peer", server.sync_address)
print_line(result.stdout, result.stderr)
if result.returncode:
    raise RuntimeError("repair failed")
laptop.start_process()
sync_nodes(laptop, server)
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
print_line(server.run_command("verify").stdout)
try:
    rows = server.run_query("SELECT * FROM patient")
except SqlError as error:
    rows = error
report_result(isinstance(rows, list), "SELECT on the server to return rows", f"{rows}, conflict_count={conflict_count}")
