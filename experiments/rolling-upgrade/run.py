#!/usr/bin/env python3
"""Upgrade a running fleet a node at a time under load, and check that nothing is lost and all digests agree.

usage: run.py OLD_BINARY NEW_BINARY

It needs Linux and Python 3.9. A failed run keeps its data directories and logs.
"""
import http.client
import itertools
import pathlib
import shutil
import sys
import tempfile
import threading
import time

sys.dont_write_bytecode = True
from node import Node, wait_until  # noqa: E402

PATIENT_COUNT = 30000
EDIT_INTERVAL_SECONDS = 0.01
EDITS_BETWEEN_UPGRADES = 300
SCHEMA = """
CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40), phone VARCHAR(40), number INT UNIQUE,
    low INT DEFAULT 1, high INT DEFAULT 9, span INT AS (high - low) STORED, KEY (name), KEY (span), CHECK (low < high));
CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id));
CREATE TABLE edits (node VARCHAR(20), sequence INT, PRIMARY KEY (node, sequence));
CREATE TABLE counters (node VARCHAR(20) PRIMARY KEY, edit_count INT);
CREATE USER nurse IDENTIFIED BY 'upgrade-test-1';
GRANT SELECT ON main.* TO nurse"""


def require_equal(description, expected, actual):
    if expected != actual:
        raise AssertionError(f"{description}: expected {expected}, got {actual}")


class EditLoad(threading.Thread):
    """Commits an insert and a counter increment in each transaction, and records the acknowledged ones."""

    def __init__(self, node):
        super().__init__(daemon=True)
        self.node, self.acknowledged, self.stop_event = node, set(), threading.Event()
        self.start()

    def run(self):
        name = self.node.name
        for sequence in itertools.takewhile(lambda _: not self.stop_event.wait(EDIT_INTERVAL_SECONDS), itertools.count()):
            try:
                self.node.run_query(f"BEGIN; INSERT INTO edits VALUES ('{name}', {sequence}); INSERT INTO counters VALUES ('{name}', 1) "
                                    "ON DUPLICATE KEY UPDATE edit_count = edit_count + 1; COMMIT")
                self.acknowledged.add((name, sequence))
            except (OSError, RuntimeError, http.client.HTTPException):
                pass  # The node is restarting. wait_for_edits detects a lasting failure.

    def wait_for_edits(self):
        target_count = len(self.acknowledged) + EDITS_BETWEEN_UPGRADES
        wait_until(f"{self.node.name} has acknowledged {target_count} edits", lambda: len(self.acknowledged) >= target_count)


def create_fleet(servers, laptops):
    founder = servers[0]
    founder.run_command("init", "--name", founder.name)
    founder.run_command("sql", SCHEMA)
    csv_path = founder.directory.parent / "patients.csv"
    csv_path.write_text("id,name,phone,number\n" + "".join(f"{key},name {key},original,{key}\n" for key in range(PATIENT_COUNT)))
    founder.run_command("import", "patients", csv_path)
    for node in servers + laptops:
        if node in servers:
            # No server advertises, or the laptops would dial it.
            node.serve_flags = [f"--peer={server.sync_address}" for server in servers if server is not node]
        if node is not founder:
            invitation = founder.run_command("invite", "--name", node.name, *(["--admin"] if node is servers[1] else []))
            node.run_command("join", "--invite", invitation, "--peer", founder.sync_address)
        node.start_process()


def diverge_laptop(laptop, server, base_key):
    """Give laptop five kinds of open conflict, a branch and unsent edits of the patients from base_key on. Return an unsent commit."""
    server.run_query(f"""UPDATE patients SET phone = 'server' WHERE id = {base_key};
        DELETE FROM patients WHERE id IN ({base_key + 1}, {base_key + 2});
        UPDATE patients SET number = -{base_key} WHERE id = {base_key + 3}; UPDATE patients SET low = 6 WHERE id = {base_key + 5}""")
    laptop.run_query(f"""UPDATE patients SET phone = 'laptop' WHERE id IN ({base_key}, {base_key + 1});
        INSERT INTO visits VALUES ({base_key}, {base_key + 2});
        UPDATE patients SET number = -{base_key} WHERE id = {base_key + 4}; UPDATE patients SET high = 4 WHERE id = {base_key + 5}""")
    laptop.run_command("sync", "--peer", server.sync_address)
    laptop.run_command("branch create", "draft")
    laptop.run_command("sql", "--branch", "draft", f"UPDATE patients SET phone = 'branch' WHERE id = {base_key + 6}")
    # These open two more conflicts on the laptop's return.
    server.run_query(f"UPDATE patients SET name = 'server' WHERE id = {base_key + 7}; DELETE FROM patients WHERE id = {base_key + 8}")
    laptop.run_query(f"""UPDATE patients SET name = 'laptop' WHERE id IN ({base_key + 7}, {base_key + 8});
        UPDATE patients SET phone = 'unsent' WHERE id BETWEEN {base_key + 100} AND {base_key + 599}""")
    return laptop.run_query(f"UPDATE patients SET phone = 'mistake' WHERE id = {base_key + 9}; SELECT mesh_last_commit()")[0][0]


def list_conflict_ids(node):
    return {row[0] for row in node.run_query("SELECT id FROM mesh_conflicts")}


def collect_history(node):
    pruned_count = node.call_api("gc", {"older_than": "0s"})["commits_pruned"]
    require_equal(f"{node.name} pruned commits", True, pruned_count > 0)
    print(f"{node.name}: pruned {pruned_count} commits", flush=True)


def upgrade_node(node, new_binary, is_crash):
    """If is_crash, kill the old process, and also the new one as soon as it logs its migration."""
    conflict_ids, start_time = list_conflict_ids(node), time.monotonic()
    node.stop_process(is_crash)
    node.binary = new_binary
    if is_crash:
        node.launch_process()
        wait_until(f"{node.name} migrates", lambda: any(step in node.log_path.read_text() for step in ("migrating", "rebuilding")))
        node.stop_process(is_crash)
    node.start_process()
    require_equal(f"conflicts that the upgrade of {node.name} closed", set(), conflict_ids - list_conflict_ids(node))
    print(f"{node.name}: upgraded in {time.monotonic() - start_time:.1f} s with {len(conflict_ids)} open conflicts, is_crash={is_crash}",
          flush=True)


def wait_until_converged(nodes):
    wait_until("the commit sets agree", lambda: len({node.call_api("status")["commit_set"] for node in nodes}) == 1)


def check_fleet(nodes, laptop_count, acknowledged):
    wait_until_converged(nodes)
    expected_digest = nodes[0].call_api("digest")
    conflicts_per_laptop = {"update": 2, "delete": 2, "foreign_key": 1, "unique": 2, "check": 1}
    for node in nodes:
        require_equal(f"digest of {node.name}", expected_digest, node.call_api("digest"))
        require_equal(f"acknowledged edits that {node.name} lacks", set(),
                      acknowledged - set(map(tuple, node.list_rows("SELECT * FROM edits"))))
        require_equal(f"counters of {node.name}", dict(node.list_rows("SELECT node, COUNT(*) FROM edits GROUP BY node")),
                      dict(node.list_rows("SELECT * FROM counters")))
        require_equal(f"phones of {node.name}",
                      {"unsent": 500 * laptop_count, "branch": laptop_count, "original": PATIENT_COUNT - 505 * laptop_count},
                      dict(node.list_rows("SELECT phone, COUNT(*) FROM patients WHERE phone NOT IN ('server', 'laptop') GROUP BY phone")))
        require_equal(f"conflicts of {node.name}", {kind: count * laptop_count for kind, count in conflicts_per_laptop.items()},
                      dict(node.list_rows("SELECT kind, COUNT(*) FROM mesh_conflicts GROUP BY kind")))
        node.call_api("login", {"account": "nurse", "password": "upgrade-test-1"})
        node.run_command("verify")
    print(f"PASS: {len(nodes)} nodes hold all {len(acknowledged)} acknowledged edits, and their digests agree")


def upgrade_fleet(servers, laptops, new_binary):
    create_fleet(servers, laptops)
    loads = {node: EditLoad(node) for node in servers + laptops}
    mistakes = [diverge_laptop(laptop, server, 1000 * (index + 1)) for index, (laptop, server) in enumerate(zip(laptops, servers))]
    # servers[1] collects on the old release, servers[2] on the new one, and the others never.
    collect_history(servers[1])
    for index, server in enumerate(servers):
        upgrade_node(server, new_binary, is_crash=index % 2 == 1)
        loads[server].wait_for_edits()
    collect_history(servers[2])
    require_equal("unsent edits on a server", [], servers[0].list_rows("SELECT id FROM patients WHERE phone = 'unsent'"))

    bundle_path = laptops[-1].directory.parent / "old.bundle"
    laptops[-1].run_command("bundle write", servers[-1].name, bundle_path)
    servers[-1].run_command("bundle apply", bundle_path)
    for index, (laptop, server) in enumerate(zip(laptops, servers)):
        refusal = laptop.try_command("sync", "--peer", server.sync_address).stderr
        require_equal(f"{laptop.name} is told to upgrade in {refusal!r}", True, "upgrade" in refusal)
        loads[laptop].wait_for_edits()
        laptop.serve_flags = ["--peer", server.sync_address]
        upgrade_node(laptop, new_binary, is_crash=index % 2 == 0)
        laptop.run_command("merge", "draft")
        laptop.run_command("revert", mistakes[index])

    for load in loads.values():
        load.stop_event.set()
        load.join()
    check_fleet(servers + laptops, len(laptops), set().union(*(load.acknowledged for load in loads.values())))


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    old_binary, new_binary = (pathlib.Path(path).resolve() for path in sys.argv[1:])
    directory = pathlib.Path(tempfile.mkdtemp(prefix="meshdb-upgrade-"))
    print(f"data and logs: {directory}", flush=True)
    servers, laptops = ([Node(f"{role}{number}", old_binary, directory) for number in range(1, 5)] for role in ("server", "laptop"))
    try:
        upgrade_fleet(servers, laptops, new_binary)
    finally:
        for node in servers + laptops:
            node.stop_process(is_crash=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
