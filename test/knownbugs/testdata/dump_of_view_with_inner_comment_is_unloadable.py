#!/usr/bin/env python3
# A view keeps its inner /* comment */, which mariadb-dump nests in /*!50001 ... */. The mariadb client then sends an unclosed comment.
# Needs mariadb-dump and mariadb. Control: no comment.
import os
import subprocess

from harness import Node, report_result

comment = "" if os.environ.get("CASE_CONTROL") == "1" else "/* open visits only */"
node = Node("a")
node.commit_statements(
    "CREATE TABLE visits (id INT PRIMARY KEY)",
    f"CREATE VIEW open_visits AS SELECT id FROM visits {comment} WHERE id > 0",
    "CREATE DATABASE restored",
)
flags = ["--no-defaults", "-h127.0.0.1", f"-P{node.sql_port}", "-uroot", "-p" + node.token]
dump = subprocess.run(["mariadb-dump", *flags, "main"], capture_output=True, text=True, check=True)
load = subprocess.run(["mariadb", *flags, "restored"], input=dump.stdout, capture_output=True, text=True)
report_result(load.returncode == 0, "exit status 0", (load.returncode, load.stderr.strip()[-100:]))
