"""A restored peer's new bundle counts as an old one if its clock is behind, so `Only here` omits a commit that no other node holds.

A server confirms a laptop's commit by bundle, and is restored from an earlier backup on a machine whose clock is an hour behind. Its next bundle brings a new commit,
and shows that it lacks the laptop's. The laptop still reports that every commit is saved elsewhere. CASE_CONTROL=1 leaves the clock right.
"""

import os
import shutil

import harness
from harness import IS_CONTROL, Node, report_result


def run_checked(node: Node, command: str, *arguments: str) -> str:
    result = node.run_command(command, *arguments)
    if result.returncode:
        raise RuntimeError(f"{command} on {node.name} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


def send_bundle(sender: Node, recipient: Node) -> None:
    path = os.path.join(harness.ROOT_DIRECTORY, "transfer.bundle")
    run_checked(sender, "bundle write", recipient.name, path)
    run_checked(recipient, "bundle apply", path)
    os.remove(path)


server = Node("server")
server.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
laptop = Node("laptop", server)
backup_directory = os.path.join(harness.ROOT_DIRECTORY, "backup")
run_checked(server, "backup", backup_directory)
laptop.run_query("INSERT INTO visits VALUES (1)")
send_bundle(laptop, server)
send_bundle(server, laptop)
server.stop_process()
shutil.rmtree(server.directory)
os.rename(backup_directory, server.directory)
run_checked(server, "accept-loss")
server.start_process("--clock-offset", "0s" if IS_CONTROL else "-1h")
server.run_query("INSERT INTO visits VALUES (2)")
send_bundle(server, laptop)
assert (server.run_query("SELECT id FROM visits"), laptop.run_query("SELECT id FROM visits")) == ([["2"]], [["1"], ["2"]])
actual = laptop.get_json("status")["unconfirmed_commit_count"]
report_result(actual == 1, "unconfirmed_commit_count=1", f"unconfirmed_commit_count={actual}")
