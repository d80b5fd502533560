#!/usr/bin/env python3
"""A laptop's unsent commit changes three rows. Its server changes one of them and collects history. `repair --peer` rewrites that readable commit
without the value that it overwrote, so it cannot be reverted on any node. Without the damage (CASE_CONTROL=1), which hits an unrelated commit, it can."""

import glob
import json
import os
import signal

from harness import Node, create_cluster, print_line, report_result, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE patient (id INT PRIMARY KEY, dose INT)",
    "CREATE TABLE filler (id INT PRIMARY KEY)",
    "INSERT INTO patient VALUES (1, 10), (2, 10), (3, 10)",
)
laptop.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", "INSERT INTO filler VALUES (1)", "SET mesh_message = ''")
mistake = laptop.commit_statements("DELETE FROM patient")
server.run_query("UPDATE patient SET dose = 30 WHERE id = 1")
sync_nodes(Node("third", server), server)
print_line(server.run_command("gc", "--older-than", "0s").stdout)
laptop.stop_process(signal.SIGKILL)
if not os.environ.get("CASE_CONTROL"):
    for path in glob.glob(laptop.directory + "/store/*.log"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(b"DAMAGED-RECORD")) >= 0:
                file.seek(offset)
                file.write(bytes(8))
result = laptop.run_command("repair", "--json", "--peer", server.sync_address)
if result.returncode:
    raise RuntimeError(f"repair failed: {result.stderr}")
rewritten = json.loads(result.stdout)["rewritten_commits"]
print_line(rewritten)
mistake = next((commit["commit"] for commit in rewritten if commit["original"] == mistake), mistake)
laptop.start_process()
sync_nodes(laptop, server)
result = laptop.run_command("revert", mistake)
rows = laptop.run_query("SELECT * FROM patient")
report_result(len(rows) == 3, "the revert of the deletion to return 3 rows", f"{rows}, output={(result.stdout + result.stderr).strip()!r}")
