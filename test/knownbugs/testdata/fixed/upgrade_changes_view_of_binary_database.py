"""The upgrade from format 4 changes the rows of a view in a utf8mb4_0900_bin database for the client that created it, which never runs SET NAMES.

The connection starts in `main`, so the view was only created and read under utf8mb4_0900_ai_ci. The control creates it with the current release.
"""

import os

import harness
from harness import IS_CONTROL, Node, report_result

current_binary, harness.BINARY = harness.BINARY, harness.BINARY if IS_CONTROL else os.environ["MESHDB_FORMAT_4"]
node = Node("a")
node.commit_statements(
    "CREATE DATABASE clinic COLLATE utf8mb4_0900_bin",
    "USE clinic",
    "CREATE TABLE visits (id INT PRIMARY KEY, weight INT)",
    "INSERT INTO visits VALUES (1, 120)",
    "CREATE VIEW risks AS SELECT id, IF(weight > 100, 'High', 'Low') AS risk FROM visits",
)
QUERY = "SELECT id FROM clinic.risks WHERE risk = 'high'"
expected = node.run_query(QUERY)
node.stop_process()
harness.BINARY = current_binary
node.start_process()
rows = node.run_query(QUERY)
report_result(rows == expected == [["1"]], expected, rows)
