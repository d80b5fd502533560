#!/usr/bin/env python3
"""`mariadb-dump --all-databases` stops with exit status 2 in the database mysql, and omits each database after it. `--events` fails too.

Needs mariadb-dump. CASE_CONTROL=1 names the databases.
"""

import os
import subprocess

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"

(node,) = create_cluster(1, "CREATE DATABASE pharmacy", "CREATE TABLE pharmacy.stock (id INT PRIMARY KEY)")
options = ["--databases", "main", "pharmacy"] if IS_CONTROL else ["--all-databases"]
result = subprocess.run(
    ["mariadb-dump", "--no-defaults", "-h127.0.0.1", f"-P{node.sql_port}", "-uroot", *options],
    env={**os.environ, "MYSQL_PWD": node.token},
    capture_output=True,
)
has_table = b"CREATE TABLE `stock`" in result.stdout
report_result(
    result.returncode == 0 and has_table,
    "exit_status=0 and has_table=True",
    f"exit_status={result.returncode}, has_table={has_table}, {result.stderr}",
)
