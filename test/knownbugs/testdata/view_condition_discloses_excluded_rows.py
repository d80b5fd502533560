#!/usr/bin/env python3
# An account has only SELECT on a view of one clinic. The account's condition runs first, so its warnings
# contain the values of excluded rows. The control compares the name as text.
import os
import subprocess

from harness import create_cluster, report_result

condition = "name = '1'" if os.environ.get("CASE_CONTROL") == "1" else "name = 1"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 1, 'Ann'), (2, 2, 'Bob')",
    "CREATE VIEW own_patients AS SELECT id, name FROM patients WHERE clinic = 1",
    "CREATE USER nurse IDENTIFIED WITH mysql_native_password BY 'password'",
    "GRANT SELECT ON main.own_patients TO nurse",
)
statements = f"SELECT id FROM own_patients WHERE {condition}; SHOW WARNINGS"
command_line = ["mariadb", "--no-defaults", "-h127.0.0.1", f"-P{node.sql_port}", "-unurse", "-ppassword", "main", "-e", statements]
output = subprocess.run(command_line, capture_output=True, text=True, check=True).stdout
report_result("Bob" not in output, "no value of a row outside the view", repr(output))
