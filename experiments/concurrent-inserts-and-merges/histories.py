"""Prints the tables and conflicts after each history. Compare the output of a build with one of the patches to that of one without.

Usage: PYTHONPATH=test/knownbugs/testdata/lib python3 experiments/concurrent-inserts-and-merges/histories.py BINARY
"""

import shutil

import harness
from harness import Node, SqlError, sync_nodes

SCHEMA = (
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON UPDATE CASCADE)",
)
INSERT, MOVE = "INSERT INTO patients VALUES (1, 'Ada')", "UPDATE patients SET id = 2"
OTHER_INSERT, DELETE = "INSERT INTO patients VALUES (1, 'Bob')", "DELETE FROM patients"
BRANCH, MERGE = "CALL mesh_branch('b'); USE `main@b`", "USE main; CALL mesh_merge('b')"
FIRST, SECOND = "UPDATE patients SET name = 'first'", "UPDATE patients SET name = 'second'"
# A step is a node and its statements. "sync" is followed by other nodes.
# LAST stands for the node's last commit, and CONFLICT for its first conflict.
HISTORIES = {
    "moved row": [f"a {INSERT}; {MOVE}", f"b {OTHER_INSERT}; {DELETE}"],
    "equal seed row": [f"a {INSERT}; {MOVE}", f"b {INSERT}; {DELETE}"],
    "moved row, edited first": [f"a {INSERT}; {FIRST}; {MOVE}", f"b {OTHER_INSERT}; {DELETE}"],
    "seed row with a time": [
        f"a INSERT INTO patients VALUES (1, CURTIME(6)); {MOVE}",
        f"b INSERT INTO patients VALUES (1, CURTIME(6)); {DELETE}",
    ],
    "visit of deleted row, key moved back": [
        f"a {INSERT}; {MOVE}",
        f"b {OTHER_INSERT}",
        "b sync c",
        "c INSERT INTO visits VALUES (10, 1)",
        f"b {DELETE}",
        "a sync b c",
        "a UPDATE patients SET id = 1",
    ],
    "visit of deleted row, restore": [
        f"a {INSERT}; {MOVE}",
        f"b {OTHER_INSERT}",
        "b sync c",
        "c INSERT INTO visits VALUES (10, 1)",
        f"b {DELETE}",
        "a sync b c",
        "a CALL mesh_resolve('CONFLICT', 'restore')",
    ],
    "revert of deletion": [f"a {INSERT}; {MOVE}", f"b {OTHER_INSERT}; {DELETE}", "a sync b", "b CALL mesh_revert('LAST')"],
    "row of branch": [f"a {INSERT}", f"b {BRANCH}; {OTHER_INSERT}; {DELETE}; {MERGE}"],
    "seed row of branch": [f"a {INSERT}", f"b {BRANCH}; {INSERT}; {DELETE}; {MERGE}"],
    "seed row of branch, edited": [f"a {INSERT}; {FIRST}", f"b {BRANCH}; {INSERT}; {DELETE}; {MERGE}"],
    "repeated merge": [f"b {INSERT}; {BRANCH}; {FIRST}", "b backup", f"b {SECOND}; {MERGE}", "b sync a", "b restore", f"b {MERGE}"],
    "repeated merge, later edit": [
        f"b {INSERT}; {BRANCH}; {FIRST}",
        "b backup",
        f"b {MERGE}",
        "b sync a",
        f"a {SECOND}",
        "b restore",
        f"b {MERGE}",
    ],
    "repeated merge, new edit": [
        f"b {INSERT}; {BRANCH}; {FIRST}",
        "b backup",
        f"b {MERGE}",
        "b sync a",
        "b restore",
        f"b USE `main@b`; {SECOND}; {MERGE}",
    ],
    "repeated merge, revert on branch": [
        f"b {INSERT}; {BRANCH}; {FIRST}; {SECOND}",
        "b backup",
        f"b CALL mesh_revert('LAST'); {MERGE}",
        "b sync a",
        "b restore",
        f"b {MERGE}",
    ],
}


def run_step(nodes: dict[str, Node], step: str) -> None:
    node, request = nodes[step[0]], step[2:]
    if request.startswith("sync"):
        sync_nodes(node, *[nodes[name] for name in request.split()[1:]])
    elif request == "backup":
        node.run_command("backup", node.directory + ".backup").check_returncode()
    elif request == "restore":
        node.stop_process()
        shutil.rmtree(node.directory)
        shutil.move(node.directory + ".backup", node.directory)
        node.run_command("accept-loss").check_returncode()
        node.start_process()
    else:
        for statement in request.split("; "):
            if "LAST" in statement:
                statement = statement.replace("LAST", node.get_value("SELECT mesh_last_commit()"))
            if "CONFLICT" in statement:
                statement = statement.replace("CONFLICT", node.get_value("SELECT id FROM mesh_conflicts ORDER BY kind DESC"))
            try:
                node.run_query(statement)
            except SqlError as error:
                print("  error:", error.args[1][:120])


for index, (name, steps) in enumerate(HISTORIES.items()):
    founder = Node("a", directory_name=f"a{index}")
    founder.commit_statements(*SCHEMA)
    nodes = {"a": founder, **{name: Node(name, founder, directory_name=f"{name}{index}") for name in "bc"}}
    for step in steps:
        run_step(nodes, step)
    sync_nodes(*nodes.values())
    print(
        name,
        *[founder.run_query(f"SELECT {source}") for source in ("* FROM patients", "* FROM visits", "kind FROM mesh_conflicts ORDER BY 1")],
        flush=True,
    )
    for node in harness.NODES:
        node.stop_process()
