#!/usr/bin/python3
"""Records seven nodes under load and faults, and checks the record against meshdb's promises. Needs Linux and PyMySQL."""
import argparse
import random
import shutil
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from audit_checker import Checker
from audit_cluster import Connection, Network, Node, RequestError, wait_until
from audit_corruptions import find_undetected_corruptions
from audit_faults import FAULT_KINDS, Faults
from audit_load import Load, create_data, record_photo, record_snapshot
from audit_record import Recorder, read_entries

# The name, the index of the node that it dials, the scope, and whether the directory is encrypted.
NODE_LAYOUT = [("server1", None, None, False), ("server2", 0, None, True), ("server3", 1, None, False), ("laptop1", 0, None, True),
               ("laptop2", 2, None, False), ("scoped1", 0, "north", False), ("scoped2", 1, "south", True)]


def has_converged(nodes: list[Node]) -> bool:
    """Return whether the full nodes hold equal commits, and each scoped node has uploaded its own and shows its scope's digest."""
    full_statuses = [node.send_request("GET", "status") for node in nodes if not node.scope]
    if len({status["commit_set"] for status in full_statuses}) > 1:
        return False
    for node in nodes:
        if node.scope:
            actual, expected = node.send_request("GET", "digest"), nodes[0].send_request("GET", f"digest?scope={node.scope}")
            if (actual["tables"], actual["conflicts"]) != (expected["tables"], expected["conflicts"]):
                return False
    return True


def record_final_state(load: Load, recorder: Recorder) -> None:
    if not wait_until(lambda: has_converged(load.nodes)):
        recorder.append_entry("failure", message="the nodes did not converge after the last fault")
    for consumer in load.consumers:
        node = consumer.node
        try:
            if not wait_until(lambda: consumer.read_changes("0s")):
                raise RequestError(0, "the change feed has no last page")
            with Connection(node) as connection:
                record_snapshot(connection, "final")
                for photo_id, tag in connection.run_query("SELECT id, tag FROM photos"):
                    record_photo(connection, photo_id, tag, True)
            node.verify_files()
        except RequestError as error:
            recorder.append_entry("failure", message=f"reading the final state of {node.name} failed: {error.message}")


def record_run(arguments: argparse.Namespace, output_directory: Path) -> None:
    recorder = Recorder(output_directory / "record.jsonl")

    def record_exception(thread: threading.ExceptHookArgs) -> None:
        recorder.append_entry("failure", message="".join(traceback.format_exception(thread.exc_value)))
    threading.excepthook = record_exception
    nodes: list[Node] = []
    for index, (name, home_index, scope, is_encrypted) in enumerate(NODE_LAYOUT):
        nodes.append(Node(arguments.binary.resolve(), output_directory, recorder, name, arguments.first_port + 4 * index,
                          None if home_index is None else nodes[home_index], scope, is_encrypted))
    recorder.append_entry("cluster", scopes={node.name: node.scope for node in nodes})
    faults, load, founder = Faults(nodes, Network(nodes), arguments.faults), Load(nodes, arguments.seed), nodes[0]
    try:
        founder.run_command("init", "--name", founder.name)
        founder.start_process()
        wait_until(founder.is_ready)
        create_data(founder, random.Random(arguments.seed))
        for node in nodes[1:]:
            node.join_cluster(founder)
            node.start_process()
        if not wait_until(lambda: all(node.is_ready() for node in nodes) and has_converged(nodes)):
            recorder.append_entry("failure", message="the nodes did not converge before the load")
        recorder.append_entry("load")
        load.start_clients()
        if arguments.faults:
            load.start_client("faults", 2, faults.inject_fault)
        for node in nodes:
            if not node.is_server:
                load.start_client(f"offline-{node.name}", 25, faults.disconnect_laptop, node)
        time.sleep(arguments.seconds)
        load.stop_clients()
        record_final_state(load, recorder)
    finally:
        for node in nodes:
            node.kill_process()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("seed", type=int, help="of the operations and faults; their interleaving differs between runs")
    parser.add_argument("seconds", type=float, help="of load; 180 reaches each kind of fault")
    parser.add_argument("--first-port", type=int, default=20000, help="the first of 28 ports on 127.0.0.1")
    parser.add_argument("--faults", nargs="*", choices=FAULT_KINDS, default=FAULT_KINDS, help="beside the laptops' disconnections")
    parser.add_argument("--output-directory", type=Path, help="a new directory; the default is temporary, and removed if the run passes")
    parser.add_argument("--check-only", action="store_true", help="check the record in --output-directory")
    arguments = parser.parse_args()
    output_directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="promise-audit-"))).resolve()
    if not arguments.check_only:
        output_directory.mkdir(parents=True, exist_ok=not arguments.output_directory)
        record_run(arguments, output_directory)
    entries = read_entries(output_directory / "record.jsonl")
    checker = Checker(entries)
    checker.check_record()
    checker.print_report()
    if checker.violations or find_undetected_corruptions(entries):
        print(f"FAIL: the record, logs and data directories are in {output_directory}")
        return 1
    if not arguments.output_directory:
        shutil.rmtree(output_directory)
    print("PASS")
    return 0


if __name__ == "__main__":
    sys.exit(main())
