"""`repair` salvages a branch's readable work, and restores every row that it does not report (repair.md).

Steps: a branch inserts, updates and deletes rows of a node-local table, and creates another. A record of its write-ahead log, with an unrelated
commit, is damaged. `repair` gives the branch the node's rows of those tables. CASE_CONTROL=1 leaves out the damage.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, report_result
from nodes import run_logged

node = Node("laptop")
node.commit_statements(
    "CREATE TABLE notes (id INT PRIMARY KEY)",
    "CREATE TABLE drafts (id INT AUTO_INCREMENT PRIMARY KEY, body LONGTEXT, score INT UNIQUE)",
    "CALL mesh_set_local('drafts')",
    "INSERT INTO drafts (body, score) VALUES ('updated', 1), ('deleted', 2), ('kept', 3)",
    "CALL mesh_branch('study')",
    "INSERT INTO drafts (body, score) VALUES ('only on the node', 4)",
    "USE `main@study`",
    "INSERT INTO notes VALUES (1)",
    "SET mesh_message = 'DAMAGED-RECORD'",
    "INSERT INTO notes VALUES (2)",
    "SET mesh_message = ''",
    "INSERT INTO drafts (body, score) VALUES ('inserted', 4), ('also inserted', 5)",
    "UPDATE drafts SET body = REPEAT('x', 30000) WHERE score = 1",
    "DELETE FROM drafts WHERE score = 2",
    "CREATE TABLE results (id INT PRIMARY KEY)",
    "CALL mesh_set_local('results')",
    "INSERT INTO results VALUES (7)",
)
queries = ["SELECT id, MD5(body), score FROM `main@study`.drafts ORDER BY id", "SELECT * FROM `main@study`.results", "SELECT * FROM main.drafts ORDER BY id"]
expected = [node.run_query(query) for query in queries]
node.stop_process(signal.SIGKILL)
if not IS_CONTROL:
    zero_log_record(node, b"DAMAGED-RECORD", "branches/*/*.log")
run_logged(node, "repair").check_returncode()
node.start_process()
actual = [node.run_query(query) for query in queries]
node.run_query("INSERT INTO `main@study`.drafts (body) VALUES ('a'), ('b'), ('c')")
run_logged(node, "verify").check_returncode()
report_result(actual == expected, expected, actual)
