"""Damage that destroys only an unrelated commit, so that `repair` commits a node's later unsent edits again."""

import json

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node
from nodes import run_checked

VISITS_TABLE = "CREATE TABLE visits (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(40))"
MARKER = "unrelated visit"


def insert_unrelated_row(node: Node) -> None:
    node.run_query(f"INSERT INTO visits (note) VALUES ('{MARKER}')")


def crash_and_repair(node: Node, *flags: str) -> dict[str, str]:
    """Kill node, damage the log record of insert_unrelated_row unless IS_CONTROL, repair it with flags, and start it. Return the new commit IDs by their old ones."""
    node.stop_process(9)
    if not IS_CONTROL:
        zero_log_record(node, MARKER.encode())
    rewritten = json.loads(run_checked(node, "repair", "--json", *flags)).get("rewritten_commits") or []
    if not all(entry["complete"] for entry in rewritten):
        raise RuntimeError(f"repair reported incomplete commits: {rewritten}")
    node.start_process()
    return {entry["original"]: entry["commit"] for entry in rewritten}
