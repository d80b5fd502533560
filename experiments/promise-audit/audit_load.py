"""The clients. Each transaction also inserts its tag into `events`, so a snapshot names the transactions that it must show."""
import contextlib
import datetime
import itertools
import json
import random
import threading
import time
import urllib.parse
from typing import Any, Callable, Iterator, Optional

from audit_cluster import Connection, Node, RequestError, wait_until
from audit_record import CLINIC_BY_SCOPE, COLUMNS, MAX_AS_OF_AGE_SECONDS, PARENTS, SCHEMA, Entry, generate_photo

SEQUENCE_NUMBERS = itertools.count(1)
ROLES = ["kept", "kept", "duplicate", "deletable"]
DRUGS = ["drug-0", "drug-1", "drug-2"]


def read_vector(connection: Connection) -> dict[str, int]:
    """Return each session's highest sequence number. Patient merges are omitted, because a revert deletes their events."""
    rows = connection.run_query("SELECT session, MAX(sequence) FROM events WHERE session <> 'merge' GROUP BY session")
    return {session: sequence for session, sequence in rows}


class Transaction:
    """Runs the statements of one operation, and collects in `entry` the effects that the checker expects of them."""

    def __init__(self, connection: Connection, generator: random.Random, client_name: str, kind: str) -> None:
        node, sequence = connection.node, next(SEQUENCE_NUMBERS)
        self.connection, self.generator, self.run_query = connection, generator, connection.run_query
        session = "merge" if kind == "merge_patients" else f"{client_name}-{node.name}-{connection.disk_generation}"
        self.tag = f"{session}.{sequence}"
        self.entry: Entry = {"tag": self.tag, "session": session, "sequence": sequence, "kind": kind, "node": node.name,
                             "generation": connection.disk_generation, "start": time.time(), "status": "failed",
                             "inserts": [], "writes": [], "differences": [], "deletes": [], "moves": {}}

    @contextlib.contextmanager
    def commit_statements(self, replica_count: int = 0) -> Iterator[None]:
        """Commit the statements of the block, and record the outcome: failed, unknown or acknowledged."""
        entry = self.entry
        try:
            entry["vector"] = read_vector(self.connection)
            self.run_query("SET mesh_min_replicas = %s, mesh_replica_timeout = 3, transaction_isolation = %s",
                           replica_count, self.generator.choice(["REPEATABLE-READ", "READ-COMMITTED"]))
            self.run_query("BEGIN")
            yield
            self.run_query("INSERT INTO events VALUES (%s, %s, %s)", self.tag, entry["session"], entry["sequence"])
            entry["status"] = "unknown"
            try:
                self.run_query("COMMIT")
                entry["is_replicated"] = replica_count > 0
            except RequestError as error:
                if error.code != 1180:
                    entry["status"] = "failed" if error.code == 1213 else "unknown"
                    raise
            entry.update(status="acknowledged", acknowledged_at=time.time())
            entry["commit"] = self.run_query("SELECT mesh_last_commit()")[0][0]
            if entry["deletes"]:
                entry["vector_after"] = read_vector(self.connection)
        except BaseException:
            with contextlib.suppress(RequestError):
                self.run_query("ROLLBACK")
            raise
        finally:
            self.connection.node.recorder.append_entry("transaction", **entry)

    def choose_row(self, table: str, condition: str = "TRUE") -> int:
        """Return an ID, most often one of the lowest, so that nodes edit the same rows."""
        rows = self.run_query(f"SELECT id FROM {table} WHERE {condition} ORDER BY id")
        return int(rows[int(self.generator.random() ** 3 * len(rows))][0])

    def lock_row(self, table: str, row_id: int, columns: str = "tag") -> list[Any]:
        return self.run_query(f"SELECT {columns} FROM {table} WHERE id = %s FOR UPDATE", row_id)[0]

    def lock_descendants(self, table: str, row_id: int) -> list[tuple[str, str]]:
        descendants = []
        for child_table, (column, parent_table) in PARENTS.items():
            if parent_table == table:
                key = "patient_id" if child_table == "allergies" else "id"
                for tag, child_id in self.run_query(f"SELECT tag, {key} FROM {child_table} WHERE {column} = %s FOR UPDATE", row_id):
                    descendants += [(child_table, tag), *self.lock_descendants(child_table, child_id)]
        return descendants

    def insert_patient(self, tag: str) -> int:
        scope = self.connection.node.scope
        clinic = CLINIC_BY_SCOPE[scope] if scope else self.generator.randint(1, 3)
        self.run_query("INSERT INTO patients (tag, role, clinic_id, transfer, phone, last_seen) VALUES (%s, %s, %s, %s, %s, %s)",
                       tag, self.generator.choice(ROLES), clinic, tag, tag, tag)
        self.entry["inserts"].append({"table": "patients", "tag": tag, "id": self.connection.last_insert_id, "clinic": clinic})
        return self.connection.last_insert_id

    def insert_child(self, table: str, parent_id: int, parent_tag: str, tag: str) -> int:
        values: Entry = {"tag": tag, PARENTS[table][0]: parent_id}
        if table in ("visits", "photos"):
            values["note" if table == "visits" else "image"] = tag if table == "visits" else generate_photo(tag)
        self.run_query(f"INSERT INTO {table} ({', '.join(values)}) VALUES ({', '.join(['%s'] * len(values))})", *values.values())
        row_id = self.connection.last_insert_id
        self.entry["inserts"].append({"table": table, "tag": tag, "id": None if table == "allergies" else row_id, "parent": parent_tag})
        return row_id

    def write_cell(self, table: str, row_id: int, column: str) -> None:
        row_tag, replaced = self.lock_row(table, row_id, f"tag, {column}")
        write = {"table": table, "row": row_tag, "column": column, "replaced": replaced}
        assignments = f"{column} = %s"
        if column == "transfer":
            write["clinic"] = self.generator.choice([c for c in (1, 2, 3) if c != CLINIC_BY_SCOPE.get(self.connection.node.scope or "")])
            assignments += f", clinic_id = {write['clinic']}"
        self.run_query(f"UPDATE {table} SET {assignments} WHERE id = %s", self.tag, row_id)
        self.entry["writes"].append(write)

    def charge_patient(self, patient_id: int) -> None:
        amount, drug = self.generator.randint(1, 1000), self.generator.choice(DRUGS)
        patient_tag, balance = self.lock_row("patients", patient_id, "tag, balance")
        self.run_query("UPDATE patients SET balance = %s WHERE id = %s", balance + amount, patient_id)
        self.run_query("UPDATE drugs SET balance = balance - %s WHERE tag = %s", amount, drug)
        self.entry["differences"] += [[patient_tag, amount], [drug, -amount]]

    def increment_counter(self) -> None:
        """Increment the node's counter by a read and a write, with a delay in which another client can try the same."""
        counter = f"counter-{self.connection.node.name}-{self.connection.disk_generation}"
        rows = self.run_query("SELECT value FROM counters WHERE tag = %s FOR UPDATE", counter)
        time.sleep(0.3)
        value = rows[0][0] + 1 if rows else 1
        self.run_query("UPDATE counters SET value = %s WHERE tag = %s" if rows else "INSERT INTO counters (value, tag) VALUES (%s, %s)",
                       value, counter)
        self.entry["counter"] = [counter, value]

    def delete_row(self, table: str, row_id: int) -> None:
        self.entry["deletes"] += [self.lock_row(table, row_id)[0], *(tag for _, tag in self.lock_descendants(table, row_id))]
        self.run_query(f"DELETE FROM {table} WHERE id = %s", row_id)

    def merge_patients(self, duplicate_id: int, kept_id: int) -> None:
        """Move the duplicate's visits, allergies and photos to the kept patient. Its referrals are deleted by the cascade."""
        kept_tag = self.lock_row("patients", kept_id)[0]
        self.lock_row("patients", duplicate_id)
        for table in ("visits", "allergies", "photos"):
            for tag, in self.run_query(f"SELECT tag FROM {table} WHERE patient_id = %s FOR UPDATE", duplicate_id):
                self.entry["moves"][tag] = kept_tag
            self.run_query(f"UPDATE {table} SET patient_id = %s WHERE patient_id = %s", kept_id, duplicate_id)
        self.delete_row("patients", duplicate_id)


# For each kind of edit: its weight, and the table of the row that it starts from.
EDITS = {
    "insert_patient": (4, "patients"), "insert_visits": (10, "patients"), "insert_referrals": (4, "patients"),
    "insert_allergies": (4, "patients"), "insert_photos": (3, "patients"), "insert_prescriptions": (5, "visits"),
    "write_phone": (12, "patients"), "write_last_seen": (8, "patients"), "write_transfer": (5, "patients"), "write_note": (8, "visits"),
    "charge_patient": (12, "patients"), "increment_counter": (14, "patients"), "delete_visits": (2, "visits"),
    "delete_patients": (1, "patients"),
}
BRANCH_EDITS = ["insert_patient", "insert_visits", "insert_photos", "write_phone", "write_note", "charge_patient"]


def run_edit(transaction: Transaction, replica_count: int = 0, writes_local_row: bool = False) -> None:
    """Run the edit of the transaction's kind. Raise IndexError if its row is deleted or evicted meanwhile."""
    kind = transaction.entry["kind"]
    table, (verb, noun) = EDITS[kind][1], kind.split("_", 1)
    row_id = transaction.choose_row(table, "role = 'deletable'" if kind == "delete_patients" else "TRUE")
    with transaction.commit_statements(replica_count):
        if kind == "insert_patient":
            transaction.insert_patient(transaction.tag)
        elif verb == "insert":
            transaction.insert_child(noun, row_id, transaction.lock_row(table, row_id)[0], transaction.tag)
        elif verb == "write":
            transaction.write_cell(table, row_id, noun)
        elif verb == "delete":
            transaction.delete_row(table, row_id)
        elif verb == "charge":
            transaction.charge_patient(row_id)
        else:
            transaction.increment_counter()
        if writes_local_row:
            transaction.run_query("INSERT INTO logins (tag) VALUES (%s)", transaction.tag)
            transaction.run_query("UPDATE logins SET use_count = use_count + 1 ORDER BY id LIMIT 1")
            transaction.entry["has_local_row"] = True


def create_data(founder: Node, generator: random.Random) -> None:
    with Connection(founder) as connection:
        for statement in SCHEMA:
            connection.run_query(statement)
        transaction = Transaction(connection, generator, "setup", "create_data")
        with transaction.commit_statements():
            for drug in DRUGS:
                connection.run_query("INSERT INTO drugs (tag) VALUES (%s)", drug)
            for index in range(60):
                patient = f"patient-{index}"
                patient_id = transaction.insert_patient(patient)
                for table in ("referrals", "allergies", "photos"):
                    transaction.insert_child(table, patient_id, patient, f"{table}-{index}")
                visit_id = transaction.insert_child("visits", patient_id, patient, f"visits-{index}")
                transaction.insert_child("prescriptions", visit_id, f"visits-{index}", f"prescriptions-{index}")


def record_snapshot(connection: Connection, purpose: str, as_of: Optional[str] = None, **fields: Any) -> str:
    """Record all tables in one transaction, or their state `as_of`. Return the change feed's cursor for the purpose `feed`."""
    start, cursor = time.time(), ""
    connection.run_query("START TRANSACTION READ ONLY")
    clause = f" AS OF '{as_of}'" if as_of else ""
    tables = {table: connection.run_query(f"SELECT {', '.join(columns)} FROM {table}{clause}") for table, columns in COLUMNS.items()}
    if not as_of:
        conflicts = connection.run_query("SELECT id, kind, table_name, row_key, column_name, detail FROM mesh_conflicts")
        fields["conflicts"] = sorted([*row[:3], json.loads(row[3]), row[4], json.loads(row[5])] for row in conflicts)
        logins = connection.run_query("SELECT tag, use_count FROM logins")
        fields.update(logins=[tag for tag, _ in logins], login_use_count=sum(use_count for _, use_count in logins))
    if purpose == "feed":
        cursor = connection.run_query("SELECT mesh_change_cursor()")[0][0]
    connection.run_query("COMMIT")
    connection.node.recorder.append_entry("snapshot", node=connection.node.name, generation=connection.disk_generation, start=start,
                                          purpose=purpose, tables=tables, **fields)
    return cursor


def record_snapshot_at(connection: Connection, as_of_time: float) -> None:
    text = datetime.datetime.fromtimestamp(as_of_time, datetime.timezone.utc).strftime("%Y-%m-%d %H:%M:%S.%f")
    record_snapshot(connection, "as_of", text, as_of_time=as_of_time)


def record_photo(connection: Connection, photo_id: int, tag: str, is_final: bool) -> None:
    try:
        result: Entry = {"rows": connection.run_query("SELECT image FROM photos WHERE id = %s AND tag = %s", photo_id, tag)}
    except RequestError as error:
        result = {"error": error.message}
    connection.node.recorder.append_entry("photo", node=connection.node.name, generation=connection.disk_generation, tag=tag,
                                          is_final=is_final, **result)


class FeedConsumer:
    """Follows one node's change feed. It keeps its cursor across faults, and copies the tables again only after status 410."""

    def __init__(self, node: Node) -> None:
        self.node, self.cursor = node, ""

    def read_changes(self, wait: str = "1s") -> bool:
        """Record the next page, and return whether it was the last."""
        if not self.cursor:
            with Connection(self.node) as connection:
                self.cursor = record_snapshot(connection, "feed")
        try:
            page = self.node.send_request("GET", "changes?" + urllib.parse.urlencode({"cursor": self.cursor, "wait": wait, "limit": 50}))
        except RequestError as error:
            if error.code == 410:
                self.cursor = ""
            raise
        self.node.recorder.append_entry("changes", node=self.node.name, changes=page["changes"], has_more=page["has_more"])
        self.cursor = page["cursor"]
        return not page["has_more"]


class Load:
    def __init__(self, nodes: list[Node], seed: int) -> None:
        self.nodes, self.seed = nodes, seed
        self.full_nodes = [node for node in nodes if not node.scope]
        self.stop_event = threading.Event()
        self.threads: list[threading.Thread] = []
        self.consumers = [FeedConsumer(node) for node in nodes]
        self.last_transactions: dict[str, Entry] = {}
        self.merged_patient_ids = {0}
        # The start times of the patient merges that await their reverts. `gc` spares them.
        self.merge_times: dict[str, float] = {}

    def start_client(self, name: str, interval_seconds: float, function: Callable[..., object], *arguments: Any) -> None:
        """Call function(generator, *arguments) in a thread until stop_event is set."""
        def run_client() -> None:
            generator = random.Random(f"{self.seed}-{name}")
            while not self.stop_event.wait(generator.uniform(0.5, 1.5) * interval_seconds):
                with contextlib.suppress(RequestError, IndexError):
                    function(generator, *arguments)
        self.threads.append(threading.Thread(target=run_client, daemon=True))
        self.threads[-1].start()

    def start_clients(self) -> None:
        for node, consumer in zip(self.nodes, self.consumers):
            for name in ("a", "b"):
                self.start_client(f"edit-{name}-{node.name}", 1, self.run_edits, node, name)
            self.start_client(f"read-{node.name}", 5, self.read_state, node)
            self.start_client(f"feed-{node.name}", 1, self.drain_feed, consumer)
            if node.scope:
                self.start_client(f"fetch-{node.name}", 15, self.fetch_patient, node)
        for index in range(3):
            self.start_client(f"merge-{index}", 4, self.merge_and_revert, f"revert{index}")
        self.start_client("branch", 5, self.merge_branch)
        self.start_client("bundle", 1.5, self.carry_bundles)
        self.start_client("gc", 10, self.collect_history)

    def stop_clients(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def run_edits(self, generator: random.Random, node: Node, client_name: str) -> None:
        with Connection(node) as connection:
            while not self.stop_event.wait(generator.uniform(0.2, 1.2)):
                kind = generator.choices(list(EDITS), [weight for weight, _ in EDITS.values()])[0]
                transaction = Transaction(connection, generator, client_name, kind)
                with contextlib.suppress(IndexError):
                    run_edit(transaction, int(generator.random() < 0.06), generator.random() < 0.2)
                    self.last_transactions[node.name] = transaction.entry

    def drain_feed(self, generator: random.Random, consumer: FeedConsumer) -> None:
        while not consumer.read_changes():
            pass

    def read_state(self, generator: random.Random, node: Node) -> None:
        with Connection(node) as connection:
            record_snapshot(connection, "read")
            node.send_request("GET", "status")
            if not node.scope:
                node.send_request("GET", "digest")
            photo_id, tag = generator.choice(connection.run_query("SELECT id, tag FROM photos"))
            record_photo(connection, photo_id, tag, False)
            last_transaction, choice = self.last_transactions.get(node.name), generator.random()
            if choice < 0.25 and last_transaction and last_transaction["generation"] == connection.disk_generation:
                record_snapshot(connection, "as_of", last_transaction["commit"], as_of_tag=last_transaction["tag"])
            elif choice < 0.5:
                record_snapshot_at(connection, time.time() - generator.uniform(0, MAX_AS_OF_AGE_SECONDS))

    def carry_bundles(self, generator: random.Random) -> None:
        """Carry a bundle from any node to a server, and the answer back. A bundle crosses each cut."""
        node = generator.choice(self.nodes)
        server = generator.choice([other for other in self.nodes if other.is_server and other is not node])
        for writer, recipient in (node, server), (server, node):
            with contextlib.suppress(RequestError):
                recipient.send_request("POST", "bundles", writer.send_request("POST", f"members/{recipient.name}/bundle")["content"])

    def fetch_patient(self, generator: random.Random, node: Node) -> None:
        tag = f"patient-{generator.randrange(60)}"
        with Connection(node) as connection:
            connection.run_query("CALL mesh_fetch_row('patients', 'tag', %s)", tag)
            record_snapshot(connection, "read", fetched_tag=tag)

    def merge_and_revert(self, generator: random.Random, client_name: str) -> None:
        """Merge two patients on any node, and revert that later on a full node. Each duplicate is merged at most once."""
        with Connection(generator.choice(self.nodes)) as connection:
            merge = Transaction(connection, generator, client_name, "merge_patients")
            duplicate_id = merge.choose_row("patients", f"role = 'duplicate' AND id NOT IN ({str(list(self.merged_patient_ids))[1:-1]})")
            if duplicate_id in self.merged_patient_ids:
                return
            self.merged_patient_ids.add(duplicate_id)
            kept_id, start = merge.choose_row("patients", "role = 'kept'"), time.time()
            with merge.commit_statements():
                merge.merge_patients(duplicate_id, kept_id)
        self.merge_times[merge.tag] = start

        def revert_merge() -> bool:
            with Connection(generator.choice(self.full_nodes)) as connection:
                if not connection.run_query("SELECT tag FROM events WHERE tag = %s", merge.tag):
                    return False
                connection.node.recorder.append_entry("revert", tag=merge.tag)
                connection.run_query("CALL mesh_revert(%s)", merge.entry["commit"])
                marker = Transaction(connection, generator, client_name, "confirm_revert")
                with marker.commit_statements():
                    marker.entry["reverted_tag"] = merge.tag
                return True
        self.stop_event.wait(generator.uniform(0, 10))
        wait_until(revert_merge, 30)
        del self.merge_times[merge.tag]

    def merge_branch(self, generator: random.Random) -> None:
        node, name = generator.choice(self.full_nodes), f"branch{next(SEQUENCE_NUMBERS)}"
        with Connection(node) as connection:
            for branch in node.send_request("GET", "branches")["branches"]:
                connection.run_query("CALL mesh_branch_delete(%s, '--force')", branch["name"])
            connection.run_query("CALL mesh_branch(%s)", name)
            for _ in range(generator.randint(1, 2)):
                tags = []
                for _ in range(4):
                    with Connection(node, f"main@{name}") as branch_connection:
                        transaction = Transaction(branch_connection, generator, name, generator.choice(BRANCH_EDITS))
                        transaction.entry["branch"] = name
                        run_edit(transaction)
                        tags.append(transaction.tag)
                    time.sleep(0.5)
                    if generator.random() < 0.15:
                        connection.run_query("CALL mesh_branch_refresh(%s)", name)
                entry: Entry = {"tags": tags, "start": time.time(), "status": "unknown"}
                try:
                    commit = connection.run_query("CALL mesh_merge(%s)", name)[0][0]
                    entry.update(status="acknowledged", acknowledged_at=time.time(), commit=commit)
                finally:
                    node.recorder.append_entry("branch_merge", **entry)

    def collect_history(self, generator: random.Random) -> None:
        now = time.time()
        age_seconds = max([0, *(int(now - start) + 5 for start in list(self.merge_times.values()))])
        generator.choice(self.nodes).send_request("POST", "gc", {"older_than": f"{age_seconds}s", "evict_values": False})
