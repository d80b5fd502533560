#!/usr/bin/env python3
"""`repair --peer` with a peer whose history is pending takes that peer's rows, and discards its own readable commits, which were their only copy.
The report says that no edit is lost, and no node can revert a deletion that was minutes old. CASE_CONTROL=1 lets the peer fetch the history first."""

import glob
import os
import random
import subprocess

from harness import Node, create_cluster, print_line, report_result, sync_nodes


class RowsOnlyNode(Node):
    def run_command(self, command: str, *arguments: str, timeout: float = 300) -> subprocess.CompletedProcess[str]:
        flags = ["--rows-only"] * (command == "join" and not os.environ.get("CASE_CONTROL"))
        return super().run_command(command, *arguments, *flags, timeout=timeout)


image = random.Random(1).randbytes(40000)
(clinic,) = create_cluster(
    1,
    "CREATE TABLE patient (id INT PRIMARY KEY, name TEXT)",
    "CREATE TABLE scan (id INT PRIMARY KEY, image MEDIUMBLOB)",
    "CREATE TABLE visit (id INT PRIMARY KEY, v INT)",
    f"INSERT INTO scan VALUES (1, X'{image.hex()}')",
    "INSERT INTO patient VALUES (1, 'Ada')",
)
retired = Node("retired", clinic)
sync_nodes(retired, clinic)
retired.stop_process()
clinic.run_command("gc", "--older-than", "0s")  # The insertions are old, so the image is only in its row.
clinic.insert_rows("visit:id,v", 100000, lambda index: f"{index},0")
deletion = clinic.commit_statements("DELETE FROM patient WHERE id = 1")
laptop = RowsOnlyNode("laptop", clinic)
clinic.stop_process()
for path in glob.glob(clinic.directory + "/store/*.sst"):
    with open(path, "r+b") as file:
        if (offset := file.read().find(image[20000:20012])) >= 0:
            file.seek(offset)
            file.write(bytes(8))
result = clinic.run_command("repair", "--peer", laptop.sync_address)
print_line(result.stdout, result.stderr)
if result.returncode:
    raise RuntimeError("repair failed")
clinic.start_process()
print_line(clinic.sync_with(laptop), laptop.sync_with(clinic))
errors = [node.run_command("revert", deletion).stderr.strip() for node in (clinic, laptop)]
rows = clinic.run_query("SELECT * FROM patient")
report_result(rows == [["1", "Ada"]], "the revert of the undamaged, retained deletion to give [['1', 'Ada']]", f"{rows}, errors={errors}")
