#!/usr/bin/env python3
"""INSERT IGNORE stores an unknown ENUM label as '', as MySQL does. Neither a dump nor a CSV export of that table can be loaded again.

Both are written with exit status 0. Needs mariadb-dump. CASE_CONTROL=1 inserts a valid label.
"""

import os
import subprocess

from harness import BINARY, ROOT_DIRECTORY, Node, create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def dump_and_load(source: Node) -> tuple[Node, subprocess.CompletedProcess]:
    """Load the mariadb-dump of source into a new cluster. Return its node and the result of `meshdb sql`."""
    dump = subprocess.run(
        ["mariadb-dump", "--no-defaults", "-h127.0.0.1", f"-P{source.sql_port}", "-uroot", "main"],
        env={**os.environ, "MYSQL_PWD": source.token},
        capture_output=True,
        check=True,
    ).stdout
    target = Node("target")
    return target, subprocess.run([BINARY, "sql", "--data", target.directory], input=dump, capture_output=True)


label = "open" if IS_CONTROL else "pending"
(source,) = create_cluster(
    1,
    "CREATE TABLE referrals (id INT PRIMARY KEY, status ENUM('open', 'closed'))",
    f"INSERT IGNORE INTO referrals VALUES (1, 'open'), (2, '{label}')",
)
_, load_result = dump_and_load(source)
csv_path = ROOT_DIRECTORY + "/referrals.csv"
source.run_command("export", "referrals", csv_path).check_returncode()
source.run_query("DELETE FROM referrals")
import_result = source.run_command("import", "referrals", csv_path)
report_result(
    load_result.returncode == import_result.returncode == 0,
    "exit_status=0 for the dump's load and the import",
    f"{load_result.returncode} {load_result.stderr} and {import_result.returncode} {import_result.stderr.strip()}",
)
