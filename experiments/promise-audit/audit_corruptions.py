"""Tests the checker: each corruption of a passing record must violate its promise."""
import copy
from typing import Any, Callable

from audit_checker import Checker
from audit_record import COLUMNS, Entry

SHARED_ENTRY_TYPES = ("cluster", "transaction", "branch_merge", "revert", "disk", "damage", "repair", "fault", "cut")


class Record:
    """The part of a record that the corruptions need. They change only its copied entries."""

    def __init__(self, entries: list[Entry]) -> None:
        self.entries = [entry for entry in entries if entry["type"] in SHARED_ENTRY_TYPES or entry.get("path") in ("bundles", "gc")
                        or "mesh_fetch_row" in entry.get("statement", "")]
        self.entries += copy.deepcopy([entry for entry in entries if entry["type"] == "photo" or entry.get("purpose") == "final"])
        self.snapshots = {entry["node"]: entry for entry in self.entries if entry.get("purpose") == "final"}
        self.events = Checker.get_events(self.snapshots["server1"])

    def find_transaction(self, condition: Callable[[Entry], object]) -> Entry:
        """Return the first transaction of the final state that satisfies `condition`."""
        return next(entry for entry in self.entries if entry["type"] == "transaction" and entry["tag"] in self.events and condition(entry))

    def remove_row(self, table: str, tag: str, *nodes: str) -> None:
        for node in nodes or self.snapshots:
            tables = self.snapshots[node]["tables"]
            tables[table] = [row for row in tables[table] if row[0] != tag]

    def set_cell(self, table: str, column: str, value: Any, node: str = "server1") -> None:
        """Set `column` in every row of the table."""
        for row in self.snapshots[node]["tables"][table]:
            row[COLUMNS[table].index(column)] = row[0] if value == "initial" else value

    def remove_conflicts(self, kind: str) -> None:
        conflicts = self.snapshots["server1"]["conflicts"]
        conflicts.remove(next(conflict for conflict in conflicts if conflict[1] == kind))
        conflicts[:] = [conflict for conflict in conflicts if conflict[1] != kind]


def remove_reverted_patient(record: Record) -> None:
    merge_tag = record.find_transaction(lambda entry: "reverted_tag" in entry)["reverted_tag"]
    merge = next(entry for entry in record.entries if entry["type"] == "transaction" and entry["tag"] == merge_tag)
    record.remove_row("patients", merge["deletes"][0])


def show_deleted_visit(record: Record) -> None:
    tag = record.find_transaction(lambda entry: entry["kind"] == "delete_visits")["deletes"][0]
    record.snapshots["server1"]["tables"]["visits"].append([tag, 0, 0, tag])


def remove_shown_transaction(record: Record) -> None:
    """Remove a transaction from every final snapshot, after an earlier snapshot of server1 has shown it."""
    snapshot = record.snapshots["server1"]
    record.entries.append({**copy.deepcopy(snapshot), "purpose": "read", "end": snapshot["start"] - 0.001})
    record.remove_row("events", record.find_transaction(lambda entry: entry["kind"] == "write_phone")["tag"])


def omit_feed_change(record: Record) -> None:
    """Begin server1's feed with a copy that lacks one row, and deliver no change for it."""
    snapshot = copy.deepcopy(record.snapshots["server1"])
    snapshot["tables"]["visits"].pop()
    record.entries.insert(0, {**snapshot, "purpose": "feed"})


def show_present_as_past(record: Record) -> None:
    snapshot = record.snapshots["server1"]
    record.entries.append({**snapshot, "purpose": "as_of", "as_of_time": record.entries[0]["end"]})


def show_foreign_patients(record: Record) -> None:
    record.snapshots["scoped1"]["tables"]["patients"] = record.snapshots["server1"]["tables"]["patients"]


def lose_local_update(record: Record) -> None:
    damaged_nodes = {entry["node"] for entry in record.entries if entry["type"] == "damage"}
    next(snapshot for node, snapshot in record.snapshots.items() if node not in damaged_nodes)["login_use_count"] -= 1


def refuse_request_without_fault(record: Record) -> None:
    start = record.entries[0]["end"]
    record.entries.append({"type": "sql", "node": "server1", "start": start, "end": start, "statement": "SELECT 1", "code": 1105,
                           "error": "the node is not ready"})


CORRUPTIONS: dict[str, Callable[[Record], object]] = {
    "durability": remove_shown_transaction,
    "no_loss": remove_shown_transaction,
    "convergence": lambda record: record.remove_row("drugs", "drug-0", "laptop1"),
    "causality": lambda record: record.remove_row("events", record.find_transaction(lambda entry: True)["tag"], "laptop1"),
    "atomicity": lambda record: record.snapshots["server1"]["tables"]["referrals"].append(["unwritten", 0, 0]),
    "deletion": show_deleted_visit,
    "overlaps": lambda record: record.remove_conflicts("update"),
    "foreign_keys": lambda record: record.remove_conflicts("foreign_key"),
    "shown_value": lambda record: record.set_cell("patients", "phone", "initial"),
    "latest": lambda record: record.set_cell("patients", "last_seen", "initial"),
    "sum": lambda record: record.set_cell("drugs", "balance", 1),
    "groups": lambda record: record.set_cell("patients", "clinic_id", 3),
    "parent": lambda record: record.set_cell("allergies", "patient_id", 1),
    "revert": remove_reverted_patient,
    "row_locks": lambda record: record.set_cell("counters", "value", 0),
    "generated_keys": lambda record: record.set_cell("referrals", "id", 1),
    "branch_merge": lambda record: record.remove_row("events", record.find_transaction(lambda entry: "branch" in entry)["tag"]),
    "local_tables": lambda record: record.snapshots["laptop1"]["logins"].append(record.find_transaction(lambda entry: True)["tag"]),
    "local_updates": lose_local_update,
    "lazy_values": lambda record: next(entry for entry in record.entries if entry["type"] == "photo").update(rows=[["sha256:0"]]),
    "scope_rows": lambda record: record.snapshots["scoped1"]["tables"].update(visits=[]),
    "scope_eviction": show_foreign_patients,
    "change_feed": omit_feed_change,
    "as_of": show_present_as_past,
    "valid_requests": refuse_request_without_fault,
}


def find_violated_promises(record: Record) -> set[str]:
    checker = Checker(record.entries)
    checker.check_record()
    return set(checker.violations)


def find_undetected_corruptions(entries: list[Entry]) -> list[str]:
    """Return the promises that the checker does not report after their corruption, or already reports before it."""
    baseline, undetected, skipped = find_violated_promises(Record(entries)), [], []
    for promise, corrupt_record in CORRUPTIONS.items():
        record = Record(entries)
        try:
            corrupt_record(record)
        except StopIteration:
            skipped.append(promise)
            continue
        if promise not in find_violated_promises(record) - baseline:
            undetected.append(promise)
    print(f"corruptions: {len(CORRUPTIONS)}, undetected {undetected}, not applicable to this record {skipped}")
    return undetected
