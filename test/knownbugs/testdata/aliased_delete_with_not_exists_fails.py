#!/usr/bin/env python3
"""DELETE alias FROM table alias WHERE NOT EXISTS (...) fails with error 1105.

CASE_CONTROL=1 uses no alias.
"""

import os

from harness import Node, SqlError, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"

node = Node("server")
node.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT)",
    "INSERT INTO patients VALUES (1), (2), (3)",
    "INSERT INTO visits VALUES (1, 1)",
)
name, source = ("patients", "patients") if IS_CONTROL else ("p", "patients p")
try:
    actual = node.run_query(f"DELETE {name} FROM {source} WHERE NOT EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = {name}.id)")
except SqlError as error:
    actual = error.args
report_result(actual == 2, "2 deleted rows", actual)
