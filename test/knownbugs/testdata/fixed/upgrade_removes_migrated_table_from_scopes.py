"""The upgrade from format 4 takes a table from every scoped laptop if an earlier migration replaced the column of its owner key.

Under format 4, `visits.patient` is replaced by `visits.patient_id`, and the laptop goes on reading and writing visits. The upgrade applies the new rules to that old migration.
The table becomes full_only without any schema change: the offline laptop cannot read its own unsent visit, and its next sync evicts all visits.
The control creates the table with its final column.
"""

import os

import harness
from harness import IS_CONTROL, report_result
from nodes import Server, join_scoped_node, restart_node, sync_checked
from queries import try_statement

current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_4"]
column = "patient_id" if IS_CONTROL else "patient"
server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)",
    f"CREATE TABLE visits (id INT PRIMARY KEY, {column} INT, CONSTRAINT first_key FOREIGN KEY ({column}) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 1), (2, 2)",
    "INSERT INTO visits VALUES (10, 1), (20, 2)",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
if not IS_CONTROL:
    server.commit_statements(
        "ALTER TABLE visits ADD patient_id INT",
        "UPDATE visits SET patient_id = patient",
        "ALTER TABLE visits ADD FOREIGN KEY (patient_id) REFERENCES patients (id)",
        "ALTER TABLE visits DROP FOREIGN KEY first_key",
        "ALTER TABLE visits DROP COLUMN patient",
    )
laptop = join_scoped_node("laptop", server, "north")
laptop.run_query("INSERT INTO visits VALUES (11, 1)")
query = "SELECT id FROM visits ORDER BY id"
expected_rows = laptop.run_query(query)
harness.BINARY = current_binary
restart_node(server)
restart_node(laptop)
offline_rows = try_statement(laptop, query)
sync_checked(laptop, server)
synced_rows = try_statement(laptop, query)
report_result(offline_rows == synced_rows == expected_rows, f"{expected_rows} after the upgrade", f"offline_rows={offline_rows}, synced_rows={synced_rows}")
