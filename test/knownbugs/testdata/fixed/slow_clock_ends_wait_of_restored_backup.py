"""A restored server whose clock is behind takes a bundle from before the restore for a later one, and answers without its acknowledged row.

sync.md requires "a bundle that was written after the node learned of the loss". South writes a bundle, and only then receives north's next row. North is restored from an
earlier backup on a machine whose clock is an hour behind, and applies that bundle. CASE_CONTROL=1 leaves the clock right, and north goes on waiting.
"""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable

import harness
from harness import IS_CONTROL, Node, report_result, sync_nodes


def run_checked(node: Node, command: str, *arguments: str) -> str:
    result = node.run_command(command, *arguments)
    if result.returncode:
        raise RuntimeError(f"{command} on {node.name} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


def restart_node(node: Node, *flags: str) -> None:
    node.stop_process()
    node.start_process(*flags)


def wait_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


north = Node("north")
north.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
south = Node("south", north)
restart_node(south, "--advertise", f"127.0.0.1:{harness.find_free_port()}")
sync_nodes(north, south)
backup_directory, bundle_path = (os.path.join(harness.ROOT_DIRECTORY, name) for name in ("backup", "south.bundle"))
run_checked(north, "backup", backup_directory)
run_checked(south, "bundle write", "north", bundle_path)
north.run_query("INSERT INTO visits VALUES (1)")
sync_nodes(north, south)
north.stop_process()
south.stop_process()
shutil.rmtree(north.directory)
os.rename(backup_directory, north.directory)
with open(north.directory + ".log", "w") as log_file:
    north.process = subprocess.Popen(
        [
            harness.BINARY,
            "serve",
            "--data",
            north.directory,
            "--exit-on-stdin-close",
            "--clock-offset",
            "0s" if IS_CONTROL else "-1h",
            *(f"--{name}-listen=127.0.0.1:{harness.find_free_port()}" for name in ("sql", "http", "sync")),
        ],
        stdin=subprocess.PIPE,
        stderr=log_file,
    )
assert wait_until(lambda: "msg=serving" in north.read_log(), 20), north.read_log()
time.sleep(3)
assert north.run_command("sql", "SELECT 1").returncode, "the restored backup did not wait"
run_checked(north, "bundle apply", bundle_path)
result = north.run_command("sql", "--json", "SELECT id FROM visits")
actual = result.stderr.strip() if result.returncode else json.loads(result.stdout)["rows"]
report_result(result.returncode != 0 or actual == [[1]], "a refusal or rows=[[1]]", actual)
