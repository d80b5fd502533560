#!/usr/bin/env python3
# mariadb-dump --routines exits 0 and omits a procedure that was created under ANSI_QUOTES with a quoted table. be1e750 has it too.
# Needs mariadb-dump. Control: backticks.
import os
import subprocess

from harness import Node, report_result

quote = "`" if os.environ.get("CASE_CONTROL") == "1" else '"'
node = Node("a")
node.commit_statements(
    "CREATE TABLE visits (id INT PRIMARY KEY)",
    "SET sql_mode = 'ANSI_QUOTES'",
    f"CREATE PROCEDURE count_visits() SELECT COUNT(*) FROM {quote}visits{quote}",
    "SET sql_mode = DEFAULT",
    "CALL count_visits()",
)
dump = subprocess.run(
    ["mariadb-dump", "--no-defaults", "-h127.0.0.1", f"-P{node.sql_port}", "-uroot", "-p" + node.token, "--routines", "main"],
    capture_output=True,
    text=True,
)
has_procedure = "count_visits" in dump.stdout
report_result(has_procedure, "count_visits in the dump", f"has_procedure={has_procedure}, exit status {dump.returncode}")
