"""The upgrade from format 4 changes a view's rows for the client that created it, if that client names its collation.

The view gets the default collation of its database, although it was only ever created and read under utf8mb4_general_ci.
"""

import os

import harness
from harness import IS_CONTROL, Node, report_result

SET_NAMES = "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"
current_binary, harness.BINARY = harness.BINARY, harness.BINARY if IS_CONTROL else os.environ["MESHDB_FORMAT_4"]
node = Node("a")
node.commit_statements(
    SET_NAMES,
    "CREATE DATABASE clinic COLLATE utf8mb4_0900_bin",  # the collation of every database of format 3
    "USE clinic",
    "CREATE TABLE visits (id INT PRIMARY KEY, weight INT)",
    "INSERT INTO visits VALUES (1, 120)",
    "CREATE VIEW risks AS SELECT id, IF(weight > 100, 'High', 'Low') AS risk FROM visits",
)
query = "SELECT id FROM clinic.risks WHERE risk = 'high'"
expected = node.run_query(query)
node.stop_process()
harness.BINARY = current_binary
node.start_process()
node.run_query(SET_NAMES)
rows = node.run_query(query)
report_result(rows == expected == [["1"]], expected, rows)
