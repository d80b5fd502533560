"""Checks a record. A snapshot's `events` name its transactions, and their recorded effects determine what it must show."""
import collections
import hashlib
import math
from typing import Any, Optional

from audit_errors import ErrorJudge
from audit_record import CLINIC_BY_SCOPE, COLUMNS, PARENTS, Entry, generate_photo, hash_bytes

Cell = tuple[str, str]
EDITED_COLUMNS = {"patients": ["transfer", "phone", "last_seen"], "visits": ["note"]}


def parse_commit(commit: str) -> tuple[str, int]:
    epoch, sequence = commit.split("-")
    return epoch, int(sequence)


class Model:
    """The rows that a set of transactions gives, by the manual's merge rules."""

    def __init__(self, transactions: list[Entry]) -> None:
        self.inserts: dict[str, Entry] = {}
        self.deletions: dict[str, list[Entry]] = collections.defaultdict(list)
        self.writes: dict[Cell, dict[str, Entry]] = collections.defaultdict(dict)
        self.moves: dict[str, str] = {}
        self.balances: collections.Counter[str] = collections.Counter()
        self.counters: collections.Counter[str] = collections.Counter()
        for transaction in transactions:
            for insert in transaction["inserts"]:
                self.inserts[insert["tag"]] = insert
            for tag in transaction["deletes"]:
                self.deletions[tag].append(transaction)
            for write in transaction["writes"]:
                self.writes[write["row"], write["column"]][transaction["tag"]] = write
            for tag, amount in transaction["differences"]:
                self.balances[tag] += amount
            if "counter" in transaction:
                self.counters[transaction["counter"][0]] += 1
            self.moves.update(transaction["moves"])

    def get_parent(self, tag: str) -> str:
        return self.moves.get(tag, self.inserts[tag].get("parent", ""))

    def get_current_values(self, row: str, column: str) -> set[str]:
        """Return the cell's values that no write has replaced."""
        writes = self.writes.get((row, column), {})
        return {row, *writes} - {write["replaced"] for write in writes.values()}

    def get_clinic(self, row: str, transfer: str) -> Optional[int]:
        return (self.inserts[row] if transfer == row else self.writes[row, "transfer"].get(transfer, {})).get("clinic")


class Checker:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries: dict[str, list[Entry]] = collections.defaultdict(list)
        for entry in entries:
            self.entries[entry["type"]].append(entry)
        self.feed_entries = [entry for entry in entries if entry["type"] in ("snapshot", "changes")]
        self.scopes: dict[str, Optional[str]] = self.entries["cluster"][0]["scopes"]
        self.assertion_counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.transactions = {entry["tag"]: dict(entry) for entry in self.entries["transaction"]}
        # A branch's transaction counts as part of its merge.
        branch_merges = {tag: merge for merge in self.entries["branch_merge"] for tag in merge["tags"]}
        for tag, transaction in self.transactions.items():
            if "branch" in transaction:
                transaction.update({"commit": None, **branch_merges.get(tag, {"status": "failed"})})
        self.revert_tags = {entry["tag"] for entry in self.entries["revert"]}
        self.final_snapshots = {entry["node"]: entry for entry in self.entries["snapshot"] if entry["purpose"] == "final"}
        self.present_snapshots = [entry for entry in self.entries["snapshot"] if entry["purpose"] != "as_of"]
        self.final_events = set().union(*map(self.get_events, self.final_snapshots.values()))
        self.lost_tags = {tag for tag, transaction in self.transactions.items()
                          if transaction["status"] != "failed" and tag not in self.final_events and tag not in self.revert_tags}
        self.context = ""

    def assert_promise(self, promise: str, is_kept: object, *details: Any) -> None:
        self.assertion_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(f"{self.context}: {' '.join(map(str, details))}"[:600])

    @staticmethod
    def get_events(snapshot: Entry) -> set[str]:
        return {row[0] for row in snapshot["tables"]["events"]}

    def check_record(self) -> None:
        for snapshot in self.entries["snapshot"]:
            self.context = f"{snapshot['purpose']} snapshot of {snapshot['node']} at {snapshot['end']:.3f}"
            self.check_snapshot(snapshot)
            self.check_time_bounds(snapshot)
        self.context = "record"
        self.check_losses()
        self.check_restored_servers()
        self.check_convergence()
        self.check_keys_and_locks()
        self.check_photos()
        self.check_errors()
        self.check_feeds()

    def check_snapshot(self, snapshot: Entry) -> None:
        events = self.get_events(snapshot)
        for tag in events:
            transaction = self.transactions.get(tag)
            self.assert_promise("atomicity", transaction and transaction["status"] != "failed" and transaction["start"] < snapshot["end"],
                                "shows the failed, unmerged or future transaction", tag)
        transactions = [self.transactions[tag] for tag in events if tag in self.transactions]
        self.check_causality(events, transactions)
        model = Model(transactions)
        rows = {table: [dict(zip(columns, row)) for row in snapshot["tables"][table]] for table, columns in COLUMNS.items()}
        for row in rows["drugs"] + rows["patients"]:
            self.assert_promise("sum", row["balance"] == model.balances[row["tag"]], row, "expected", model.balances[row["tag"]])
        lost_counters = {self.transactions[tag].get("counter", [None])[0] for tag in self.lost_tags}
        counters = {row["tag"]: row["value"] for row in rows["counters"]}
        for tag in {*counters, *model.counters} - lost_counters:
            self.assert_promise("row_locks", counters.get(tag) == model.counters[tag], tag, counters.get(tag), "!=", model.counters[tag])
        self.check_rows(snapshot, model, rows)
        self.check_cells(snapshot, model, rows)

    def check_causality(self, events: set[str], transactions: list[Entry]) -> None:
        """A transaction depends on its session's earlier ones, and on the last one of each session that its node showed before it."""
        ordered_transactions = sorted(transactions, key=lambda transaction: int(transaction["sequence"]))
        last_by_session = {transaction["session"]: transaction for transaction in ordered_transactions}
        last_by_session.pop("merge", None)
        dependencies = {f"{session}.{sequence}" for transaction in last_by_session.values()
                        for session, sequence in transaction["vector"].items()}
        dependencies.update(tag for tag, transaction in self.transactions.items() if transaction["status"] == "acknowledged"
                            and transaction["sequence"] < last_by_session.get(transaction["session"], {"sequence": 0})["sequence"])
        for tag in dependencies - self.lost_tags:
            self.assert_promise("causality", tag in events, "lacks the dependency", tag)
        for merge in self.entries["branch_merge"]:
            self.assert_promise("branch_merge", len({tag in events for tag in merge["tags"]}) == 1, "shows a part of", merge["tags"])
        for transaction in transactions:
            if "reverted_tag" in transaction:
                self.assert_promise("revert", transaction["reverted_tag"] not in events, "shows the reverted", transaction["reverted_tag"])

    def check_rows(self, snapshot: Entry, model: Model, rows: dict[str, list[Entry]]) -> None:
        """Check which rows are shown, their keys and parents, and the conflicts of orphans."""
        scope = self.scopes[snapshot["node"]]
        shown = {row["tag"]: (table, row) for table in ("patients", *PARENTS) for row in rows[table]}
        self.assert_promise("atomicity", len(shown) == sum(len(rows[table]) for table in ("patients", *PARENTS)), "shows a row twice")
        orphan_keys = {(conflict[2], tuple(conflict[3])) for conflict in snapshot.get("conflicts", []) if conflict[1] == "foreign_key"}
        for tag, (table, row) in shown.items():
            self.assert_promise("atomicity", tag in model.inserts, "shows a row without its transaction:", row)
            self.assert_promise("deletion", tag not in model.deletions, "shows the deleted", table, row)
            if tag not in model.inserts:
                continue
            self.assert_promise("generated_keys", row.get("id") == model.inserts[tag]["id"], row, "was inserted as", model.inserts[tag])
            parent = model.get_parent(tag)
            if parent in model.inserts:
                self.assert_promise("parent", row[PARENTS[table][0]] == model.inserts[parent]["id"], table, row, "belongs to", parent)
            if parent and not scope and "conflicts" in snapshot:
                key = (row["id"],) if "id" in row else (row["patient_id"], tag)
                self.assert_promise("foreign_keys", (parent not in shown) == ((table, key) in orphan_keys), table, row, "parent", parent)
        merges = [self.transactions[tag] for tag in self.revert_tags]
        returned_tags = {tag for merge in merges for tag in [*merge["deletes"], *merge["moves"]]}
        for tag, insert in model.inserts.items():
            is_held = not scope or model.get_parent(tag) in shown
            if scope and insert["table"] == "patients":
                clinics = {model.get_clinic(tag, transfer) for transfer in model.get_current_values(tag, "transfer")}
                is_held = CLINIC_BY_SCOPE[scope] in clinics and not self.has_lost_write(tag, "transfer")
                is_held = is_held or snapshot.get("fetched_tag") == tag
            if is_held and tag not in model.deletions:
                promise = "revert" if tag in returned_tags else "scope_rows" if scope else "atomicity"
                self.assert_promise(promise, tag in shown, "lacks the row", insert)
        if scope and snapshot["purpose"] == "final":
            self.check_eviction(snapshot, CLINIC_BY_SCOPE[scope], rows)

    def check_eviction(self, snapshot: Entry, clinic: int, rows: dict[str, list[Entry]]) -> None:
        fetched = {entry["parameters"][0] for entry in self.entries["sql"]
                   if entry["node"] == snapshot["node"] and "mesh_fetch_row" in entry["statement"]}
        disputed = {conflict[3][0] for conflict in snapshot["conflicts"] if conflict[2] == "patients"
                    and any(version.get("column") == "clinic_id" and version["value"] == clinic for version in conflict[5]["versions"])}
        for row in rows["patients"]:
            self.assert_promise("scope_eviction", row["clinic_id"] == clinic or row["tag"] in fetched or row["id"] in disputed, row)

    def has_lost_write(self, row: str, column: str) -> bool:
        return any((write["row"], write["column"]) == (row, column) for tag in self.lost_tags for write in self.transactions[tag]["writes"])

    def has_seen(self, vector: dict[str, int], tag: str) -> bool:
        transaction = self.transactions[tag]
        return bool(vector.get(transaction["session"], 0) >= transaction["sequence"])

    def check_cells(self, snapshot: Entry, model: Model, rows: dict[str, list[Entry]]) -> None:
        """Check that each value that nobody replaced is shown or is in a conflict of its row."""
        listed: dict[tuple[str, int], set[Any]] = collections.defaultdict(set)
        for _, kind, table, key, column, detail in snapshot.get("conflicts", []):
            self.assert_promise("policies", kind != "update" or column not in ("last_seen", "balance"), "has a conflict of", column, key)
            for version in detail.get("versions", []):
                listed[table, key[0]].update([version.get("value"), *version.get("group_values", {}).values()])
        for table, columns in EDITED_COLUMNS.items():
            for row, column in ((row, column) for row in rows[table] for column in columns if row["tag"] in model.inserts):
                tag, value = row["tag"], row[column]
                current = model.get_current_values(tag, column)
                self.assert_promise("shown_value", value in current, row, "expected one of", current)
                if column == "transfer":
                    self.assert_promise("groups", row["clinic_id"] == model.get_clinic(tag, value), row, "mixes two transfers")
                if column == "last_seen":
                    successors = [other for other in model.writes.get((tag, column), ()) if "branch" not in self.transactions[other]
                                  and (value == tag or value in current and self.has_seen(self.transactions[other]["vector"], value))]
                    self.assert_promise("latest", not successors, row, "was overwritten by", successors)
                elif len(current) > 1 and "conflicts" in snapshot and not self.has_lost_write(tag, column):
                    self.assert_promise("overlaps", current <= listed[table, row["id"]] | {value}, row, "has no conflict for", current)
        if self.scopes[snapshot["node"]] or "conflicts" not in snapshot:
            return
        for (tag, column), writes in model.writes.items():
            if tag in model.deletions and tag in model.inserts and column != "last_seen" and not self.has_lost_write(tag, column):
                insert, deletions = model.inserts[tag], model.deletions[tag]
                for value in model.get_current_values(tag, column) & writes.keys():
                    if all("vector_after" in deletion and not self.has_seen(deletion["vector_after"], value) for deletion in deletions):
                        self.assert_promise("overlaps", value in listed[insert["table"], insert["id"]], "no conflict of", tag, "has", value)

    def check_time_bounds(self, snapshot: Entry) -> None:
        """Check that a snapshot has what its disk had acknowledged or shown before it, and the node-local rows of exactly that."""
        events, disk = self.get_events(snapshot), (snapshot["node"], snapshot["generation"])
        is_past = snapshot["purpose"] == "as_of"
        promise, start = "as_of" if is_past else "durability", snapshot.get("as_of_time", snapshot["start"])
        if "as_of_time" in snapshot:  # the time can be that of an earlier disk, whose rows it must then show
            faults = [fault for fault in self.entries["disk"] + self.entries["repair"] if fault["node"] == disk[0] and fault["end"] < start]
            disk = disk[0], max((fault["generation"] for fault in faults), default=0)
        if "as_of_tag" in snapshot:
            tag = snapshot["as_of_tag"]
            self.assert_promise(promise, tag in events, "lacks its own transaction", tag)
            start = self.transactions[tag]["start"]
        own = {tag: entry for tag, entry in self.transactions.items() if (entry["node"], entry["generation"]) == disk}
        expected = {tag for tag, transaction in own.items()
                    if transaction["status"] == "acknowledged" and transaction["acknowledged_at"] < start}
        earlier = [other for other in self.present_snapshots if (other["node"], other["generation"]) == disk and other["end"] < start]
        for tag in expected.union(*map(self.get_events, earlier[-1:])) - self.revert_tags:
            self.assert_promise(promise, tag in events, "lacks the acknowledged or shown", tag)
        if is_past:
            source = self.transactions.get(snapshot.get("as_of_tag", ""))
            end = snapshot.get("as_of_time", source["end"] if source and source["tag"] in own else math.inf)
            for tag in events & self.transactions.keys():
                self.assert_promise(promise, self.transactions[tag]["start"] < end, "shows the later", tag)
            return
        logins = set(snapshot["logins"])
        for tag in logins:
            self.assert_promise("local_tables", self.transactions[tag]["node"] == snapshot["node"], "has another node's row", tag)
        # Each insert of a login also increments the first one. Damage can destroy either write.
        if not any(entry["node"] == snapshot["node"] and entry["end"] < snapshot["end"] for entry in self.entries["damage"]):
            self.assert_promise("local_updates", snapshot["login_use_count"] == len(logins), snapshot["login_use_count"], "!=", len(logins))
        for tag, transaction in own.items():
            if transaction.get("has_local_row"):
                self.assert_promise("local_tables", (tag in logins) == (tag in events), tag, "is in only one of logins and events")

    def can_lose_commit(self, node: str, generation: int, shown_at: float, commit: Optional[str]) -> bool:
        """Return whether a later fault of the node's disk explains that it lost what it showed at `shown_at`."""
        for fault in self.entries["disk"]:
            if fault["node"] == node and fault["generation"] > generation and fault["kind"] != "damage" and shown_at > fault["saved_until"]:
                return True
        for repair in self.entries["repair"]:
            report = repair["report"]
            if repair["node"] == node and repair["generation"] > generation:
                is_listed = any(not commit or parse_commit(lost["first"]) <= parse_commit(commit) <= parse_commit(lost["last"])
                                for lost in report["lost_commits"])
                if is_listed or report["may_omit_lost_commits"]:
                    return True
        return False

    def check_losses(self) -> None:
        """A transaction can be absent at the end only if each disk that had acknowledged or shown it was lost."""
        for tag, transaction in self.transactions.items():
            if tag not in self.lost_tags:
                self.assertion_counts["no_loss"] += transaction["status"] == "acknowledged"
                continue
            holders = [(entry["node"], entry["generation"], entry["end"])
                       for entry in self.present_snapshots if tag in self.get_events(entry)]
            if transaction["status"] == "acknowledged":
                holders.append((transaction["node"], transaction["generation"], transaction["acknowledged_at"]))
            remaining = [holder for holder in holders if not self.can_lose_commit(*holder, transaction.get("commit"))]
            self.assert_promise("no_loss", not remaining, tag, transaction.get("commit"), "is lost, but was on", remaining[:3])
            if transaction.get("is_replicated"):
                faulty_nodes = {fault["node"] for fault in self.entries["disk"] if fault["end"] > transaction["start"]}
                self.assert_promise("no_loss", len(faulty_nodes) > 1, tag, "is lost despite mesh_min_replicas = 1")

    def check_restored_servers(self) -> None:
        """A server that starts from a backup answers only once it has those of its commits that another server had shown."""
        for fault in self.entries["disk"]:
            snapshots = [entry for entry in self.present_snapshots if entry["node"].startswith("server")]
            later = [entry for entry in snapshots if (entry["node"], entry["generation"]) == (fault["node"], fault["generation"])]
            if fault["kind"] == "backup" and later:
                shown = set().union(*(self.get_events(entry) for entry in snapshots
                                      if entry["node"] != fault["node"] and entry["end"] < fault["end"]))
                events = self.get_events(later[0])
                for tag in shown - self.revert_tags - self.lost_tags:
                    if self.transactions[tag]["node"] == fault["node"]:
                        self.assert_promise("catch_up", tag in events, fault["node"], "answered without", tag)

    def check_convergence(self) -> None:
        digests: dict[str, Entry] = {}
        for entry in self.entries["http"]:
            if entry["path"] == "digest" and entry["status"] == 200 and not self.scopes[entry["node"]]:
                first = digests.setdefault(entry["response"]["commit_set"], entry)
                if first is not entry:
                    self.assert_promise("convergence", first["response"] == entry["response"], first, entry)
        self.assert_promise("convergence", self.final_snapshots.keys() == self.scopes.keys(), "has only", *self.final_snapshots)
        reference: Entry = next(iter(self.final_snapshots.values()), {})
        for node, snapshot in self.final_snapshots.items():
            for table, rows in snapshot["tables"].items():
                actual, expected = set(map(tuple, rows)), set(map(tuple, reference["tables"][table]))
                is_partial = self.scopes[node] and table in ("patients", *PARENTS)
                self.assert_promise("convergence", actual <= expected if is_partial else actual == expected, node, table, actual ^ expected)
            if not self.scopes[node]:
                self.assert_promise("convergence", snapshot["conflicts"] == reference["conflicts"], node, "lists other conflicts")

    def check_keys_and_locks(self) -> None:
        owners: dict[tuple[str, int], str] = {}
        for tag, transaction in self.transactions.items():
            if tag in self.final_events:
                for insert in transaction["inserts"]:
                    if insert["id"]:
                        owner = owners.setdefault((insert["table"], insert["id"]), insert["tag"])
                        self.assert_promise("generated_keys", owner == insert["tag"], insert, "has the key of", owner)
                if "counter" in transaction:
                    owner = owners.setdefault((transaction["counter"][0], transaction["counter"][1]), tag)
                    self.assert_promise("row_locks", owner == tag, tag, "and", owner, "both wrote", transaction["counter"])

    def check_photos(self) -> None:
        """A read gives the written bytes or an error. At the end, an error needs the loss of that value from its writer's disk."""
        for entry in self.entries["photo"]:
            for value, in entry.get("rows", []):
                self.assert_promise("lazy_values", value == hash_bytes(generate_photo(entry["tag"])), entry)
            if entry["is_final"] and "error" in entry:
                self.assert_promise("lazy_values", self.can_lose_photo(entry["tag"]), entry)

    def can_lose_photo(self, tag: str) -> bool:
        """Return whether each disk that is known to have kept the photo has lost it: its writer's, and those of servers."""
        writer = self.transactions.get(tag)
        if not writer or not self.has_disk_lost_photo(writer, tag):
            return False
        server_reads = [entry for entry in self.entries["photo"]
                        if entry["tag"] == tag and entry.get("rows") and entry["node"].startswith("server")]
        confirmed_at = self.find_confirmation_time(writer)
        return all(self.has_disk_lost_photo(read, tag) for read in server_reads) and (
            confirmed_at is None or self.can_server_lose_value(writer, confirmed_at))

    def find_confirmation_time(self, writer: Entry) -> Optional[float]:
        """Return when mesh_min_replicas, or else a later status of the same disk, said that another server holds the values."""
        if writer.get("is_replicated"):
            return float(writer["end"])
        disk_end = min(fault["end"] for fault in self.entries["disk"] if fault["node"] == writer["node"] and fault["end"] > writer["start"])
        statuses = [entry for entry in self.entries["http"] if (entry["node"], entry["path"]) == (writer["node"], "status")]
        return min((entry["end"] for entry in statuses if entry["response"].get("unconfirmed_value_count") == 0
                    and writer.get("acknowledged_at", math.inf) < entry["start"] and entry["end"] < disk_end), default=None)

    def can_server_lose_value(self, writer: Entry, confirmed_at: float) -> bool:
        """Return whether another server has since got a disk from before `confirmed_at`, or a damaged file of a value."""
        faults = [fault for fault in self.entries["disk"] if fault["kind"] != "damage" and fault["saved_until"] < confirmed_at]
        faults += [entry for entry in self.entries["damage"] if entry["file"].startswith("values/")]
        return any(fault["node"].startswith("server") and fault["node"] != writer["node"] and fault["end"] > writer["start"]
                   for fault in faults)

    def has_disk_lost_photo(self, holder: Entry, tag: str) -> bool:
        """Return whether the disk of a write or read was replaced by an earlier one, or the photo's file was damaged there."""
        def is_later(entry: Entry) -> bool:
            return bool(entry["node"] == holder["node"] and entry["generation"] > holder["generation"])
        digest = hashlib.sha256(generate_photo(tag)).hexdigest()
        is_replaced = any(is_later(fault) and fault["kind"] != "damage" and holder["end"] > fault["saved_until"]
                          for fault in self.entries["disk"])
        # Only a writer's `repair` names a lost value.
        is_damaged = holder["type"] == "photo" and any(entry["node"] == holder["node"] and entry["file"].startswith("values/")
                                                       for entry in self.entries["damage"])
        return is_replaced or is_damaged or any(is_later(repair) and key.startswith(digest)
                                                for repair in self.entries["repair"] for key in repair["report"].get("lost_values", []))

    def check_errors(self) -> None:
        for entry in self.entries["failure"]:
            self.assert_promise("recovery", False, entry["message"])
        self.assertion_counts["recovery"] += len(self.entries["fault"])
        judge = ErrorJudge(self.entries, self.scopes)
        for entry in self.entries["sql"] + self.entries["http"]:
            error = f"{entry['code']} {entry['error']}" if "code" in entry else ""
            if entry.get("status", 0) >= 300:
                error = f"{entry['status']} {entry['response']}"
            self.assert_promise("valid_requests", not error or judge.is_explained(entry, error),
                                entry["node"], entry["end"], entry.get("statement", entry.get("path")), error)
        for entry in self.entries["command"]:
            if entry["arguments"][0] == "verify" and entry["status"]:
                self.assert_promise("lazy_values", judge.has_damaged_value(entry), entry["node"], entry["stderr"])
        bundles = [entry["response"] for entry in self.entries["http"] if entry["path"] == "bundles" and entry["status"] == 200]
        self.assert_promise("valid_requests", any(bundle.get("value_count") for bundle in bundles), "no bundle delivered a lazy value")
        self.assert_promise("valid_requests", any("reverted_tag" in entry for entry in self.entries["transaction"]), "no revert succeeded")

    def check_feeds(self) -> None:
        """Apply each feed to its copy. Each `before` must match, and the copy must end with the node's tables."""
        copies: dict[str, dict[str, set[tuple[Any, ...]]]] = {}
        for index, entry in enumerate(self.feed_entries):
            node = entry["node"]
            self.context = f"change feed of {node} at {entry['end']:.3f}"
            if entry.get("purpose") in ("feed", "final"):
                tables = {table: set(map(tuple, rows)) for table, rows in entry["tables"].items()}
                for table in tables if entry["purpose"] == "final" and node in copies else ():
                    self.assert_promise("change_feed", tables[table] == copies[node][table], table, tables[table] ^ copies[node][table])
                copies[node] = tables
            for change in entry.get("changes", []):
                self.assert_promise("local_tables", change["table"] in COLUMNS, change)
                rows, columns = copies[node].get(change["table"], set()), COLUMNS.get(change["table"], [])
                before, after = (change[side] and tuple(change[side][column] for column in columns) for side in ("before", "after"))
                self.assert_promise("change_feed", before in rows if before else after not in rows, change, "does not fit the copy")
                rows.discard(before)
                rows.update([after] if after else [])
            if entry["type"] == "changes" and not entry["has_more"] and index % 10 == 0:
                self.check_snapshot({"node": node, "end": entry["end"], "purpose": "copy", "tables": copies[node]})

    def print_report(self) -> None:
        transactions = self.transactions.values()
        lost_count = sum(self.transactions[tag]["status"] == "acknowledged" for tag in self.lost_tags)
        counts = {
            "entries": collections.Counter({entry_type: len(entries) for entry_type, entries in self.entries.items()}),
            "outcomes": collections.Counter(entry["status"] for entry in transactions),
            "acknowledged": collections.Counter(entry["kind"] for entry in transactions if entry["status"] == "acknowledged"),
            "snapshots": collections.Counter(entry["purpose"] for entry in self.entries["snapshot"]),
            "faults": collections.Counter(entry["kind"] for entry in self.entries["fault"]),
            "final conflicts": collections.Counter(row[1] for row in self.final_snapshots.get("server1", {}).get("conflicts", [])),
        }
        for name, counter in counts.items():
            print(f"{name}: {', '.join(f'{key} {count}' for key, count in sorted(counter.items()))}")
        print(f"acknowledged transactions absent at the end: {lost_count}")
        for promise, count in sorted(self.assertion_counts.items()):
            violations = self.violations.get(promise, [])
            print(f"{promise:16} {count:9} assertions {len(violations):6} violations")
            for violation in violations[:5]:
                print(f"    {violation}")
