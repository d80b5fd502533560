"""SHOW CREATE TABLE omits AUTO_INCREMENT=N, so a node that loads a dump generates the key of a deleted row again (Q2, K3, A12).

The new patient then joins the deleted patient's archived note. MariaDB's dump keeps the counter. The control inserts on the dumped node.
"""

import subprocess

from harness import BINARY, IS_CONTROL, Node, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9))",
    "CREATE TABLE archived_notes (patient_id INT, note VARCHAR(20))",
    "INSERT INTO patients (name) VALUES ('Ada'), ('Bo')",
    "INSERT INTO archived_notes VALUES (2, 'note about Bo')",
    "DELETE FROM patients WHERE id = 2",
)
target: Node = a
if not IS_CONTROL:
    command = ["mariadb-dump", "--no-defaults", "-h127.0.0.1", f"-P{a.sql_port}", "-uroot", f"-p{a.token}", "main"]
    target = Node("loaded")
    subprocess.run([BINARY, "sql", "--data", target.directory], input=subprocess.run(command, capture_output=True, check=True).stdout, check=True)
target.run_query("INSERT INTO patients (name) VALUES ('Cy')")
rows: list[list[str]] = target.run_query("SELECT name, note FROM patients JOIN archived_notes ON patient_id = id")
report_result(rows == [], [], rows)
