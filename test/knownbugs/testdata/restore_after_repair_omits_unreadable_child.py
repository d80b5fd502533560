#!/usr/bin/env python3
"""A server deletes a patient and its scan, sends that to a laptop, and collects them. The laptop's tombstone of the scan is unreadable, and `repair --peer`
keeps only the patient's. `restore` of a conflict with a late edit then returns the patient without the scan, closes the conflict and reports nothing.
It must return both or be refused. CASE_CONTROL=1 omits the damage."""

import glob
import os
import random

from harness import create_cluster, print_line, report_result, sync_nodes

image = random.Random(1).randbytes(6000)
server, laptop, late = create_cluster(
    3,
    "CREATE TABLE patient (id INT PRIMARY KEY, dose INT, name TEXT)",
    "CREATE TABLE note (id INT PRIMARY KEY, body TEXT)",
    "CREATE TABLE scan (id INT PRIMARY KEY, patient INT, image MEDIUMBLOB, FOREIGN KEY (patient) REFERENCES patient (id) ON DELETE CASCADE)",
    "INSERT INTO patient VALUES (1, 10, 'Ada')",
    f"INSERT INTO scan VALUES (1, 1, X'{image.hex()}')",
    "INSERT INTO note VALUES " + ",".join(f"({index}, REPEAT('x', 1000))" for index in range(100)),
)  # The notes separate the blocks.
sync_nodes(laptop, server)
laptop.run_command("gc", "--older-than", "0s")
late.run_query("UPDATE patient SET dose = 20")
deletion = server.commit_statements("DELETE FROM patient")
server.run_query("UPDATE note SET body = REPEAT('y', 1000)")
sync_nodes(laptop, server)
server.run_command("gc", "--older-than", "0s")
laptop.stop_process()
laptop.start_process()
laptop.stop_process()
for path in [path for path in sorted(glob.glob(laptop.directory + "/store/*.sst")) if image[3000:3012] in open(path, "rb").read()][-1:] * (
    not os.environ.get("CASE_CONTROL")
):
    with open(path, "r+b") as file:
        content = file.read()
        file.seek(0)
        file.write(content.replace(image[3000:3012], bytes(12)))
result = laptop.run_command("repair", "--peer", server.sync_address)
print_line(result.stdout, result.stderr)
if result.returncode:
    raise RuntimeError("repair failed")
laptop.start_process()
sync_nodes(laptop, late)
result = laptop.run_command("resolve", laptop.get_value("SELECT id FROM mesh_conflicts"), "restore")
patients, scans = laptop.run_query("SELECT * FROM patient"), laptop.run_query("SELECT id, LENGTH(image) FROM scan")
report_result(
    len(patients) == len(scans),
    "both rows or a refusal",
    f"patients={patients}, scans={scans}, output={(result.stdout + result.stderr).strip()!r}",
)
