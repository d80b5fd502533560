"""A view that format 4 created gives other rows to a caller that has run SET NAMES, although SHOW CREATE VIEW names one collation.

MySQL evaluates a view in the collation of its creator. The control creates the view with the current release.
"""

import os

import harness
from harness import IS_CONTROL, Node, report_result

current_binary, harness.BINARY = harness.BINARY, harness.BINARY if IS_CONTROL else os.environ["MESHDB_FORMAT_4"]
node = Node("a")
node.commit_statements(
    "CREATE TABLE visits (id INT PRIMARY KEY, weight INT)",
    "INSERT INTO visits VALUES (1, 120)",
    "CREATE VIEW risks AS SELECT id FROM visits WHERE IF(weight > 100, 'High', 'Low') = 'high'",
)
node.stop_process()
harness.BINARY = current_binary
node.start_process()
expected = node.run_query("SELECT * FROM risks")
node.run_query("SET NAMES utf8mb4 COLLATE utf8mb4_bin")
rows = node.run_query("SELECT * FROM risks")
report_result(rows == expected == [["1"]], expected, rows)
