"""Without --offline, `repair` changes nothing if unsent edits depend on commits that neither side holds (repair.md).

Steps: after a backup, the only server adds a column and a table. An undamaged scoped laptop writes to both. The server is restored, and `sync` tells
the laptop to run `repair --peer`. That exits 0 and discards both acknowledged edits; repeating the migration afterwards does not return them.
A refusal is correct if the edits arrive once the migration has been repeated. CASE_CONTROL=1 repeats the migration before the repair.
"""

import os
import shutil

from harness import IS_CONTROL, report_result
from nodes import Server, join_node, run_checked, run_logged
from queries import try_statement

MIGRATION = ["ALTER TABLE patients ADD COLUMN allergy VARCHAR(20)", "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id))"]
server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)", "INSERT INTO patients VALUES (1, 1)", "CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')"
)
laptop = join_node("laptop", server, "--scope", "north")
backup_directory = server.directory + "-backup"
run_checked(server, "backup", backup_directory)
server.commit_statements(*MIGRATION)
run_checked(laptop, "sync", "--peer", server.sync_address)
run_checked(laptop, "sql", "UPDATE patients SET allergy = 'penicillin' WHERE id = 1; INSERT INTO visits VALUES (1, 1)")

server.stop_process()
shutil.rmtree(server.directory)
os.rename(backup_directory, server.directory)
run_checked(server, "accept-loss")
server.start_process()
if not IS_CONTROL:
    run_logged(laptop, "repair", "--peer", server.sync_address)
for statement in MIGRATION:
    try_statement(server, statement)
run_logged(laptop, "repair", "--peer", server.sync_address)
actual = (server.run_query("SELECT allergy FROM patients"), server.run_query("SELECT * FROM visits"))
expected = ([["penicillin"]], [["1", "1"]])
report_result(actual == expected, f"(allergy, visits)={expected}", actual)
