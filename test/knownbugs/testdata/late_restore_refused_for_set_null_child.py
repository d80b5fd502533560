#!/usr/bin/env python3
# A late laptop cannot restore a parent with a DECIMAL key and an ON DELETE SET NULL child, although it held both rows unchanged.
# The server has collected the deletion, so no node can restore the row. The control omits gc.
import os

from harness import SqlError, create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
QUERY = "SELECT id, doctor_id FROM visits ORDER BY id"
server, laptop, witness = create_cluster(
    3,
    "CREATE TABLE doctors (id DECIMAL(5) PRIMARY KEY)",
    "CREATE TABLE visits (id INT PRIMARY KEY, doctor_id DECIMAL(5), FOREIGN KEY (doctor_id) REFERENCES doctors (id) ON DELETE SET NULL)",
    "INSERT INTO doctors VALUES (1)",
    "INSERT INTO visits VALUES (10, 1)",
)
server.run_query("DELETE FROM doctors WHERE id = 1")
laptop.run_query("INSERT INTO visits VALUES (11, 1)")
sync_nodes(server, witness)
if not IS_CONTROL:
    server.run_command("gc", "--older-than", "0s")
sync_nodes(server, laptop)
try:
    laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
    actual = laptop.run_query(QUERY)
except SqlError as error:
    actual = error.args[1]
expected = [["10", "1"], ["11", "1"]]
report_result(actual == expected, expected, actual)
