#!/usr/bin/env python3
"""A clinic renumbers Ann and gives her number to Bob, while a scoped laptop gives Ann a visit. The laptop learns of that from a colleague's laptop.

It then shows the visit as Bob's, without a conflict. CASE_CONTROL=1 syncs the laptop with the server, which gives a foreign_key conflict.
"""

from harness import IS_CONTROL, report_result
from nodes import Server, join_scoped_node, sync_checked
from queries import list_conflicts

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(40))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id) ON UPDATE CASCADE)",
    "INSERT INTO patients VALUES (1, 1, 'Ann')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
laptop.run_query("INSERT INTO visits VALUES (11, 1, 'insulin for Ann')")
server.commit_statements("UPDATE patients SET id = 7 WHERE id = 1", "INSERT INTO patients VALUES (1, 1, 'Bob')")
sync_checked(colleague, server)
sync_checked(laptop, server if IS_CONTROL else colleague)
rows, conflicts = laptop.run_query("SELECT name, note FROM visits JOIN patients ON patients.id = patient_id"), list_conflicts(laptop)
report_result(rows == [["Ann", "insulin for Ann"]] or ["foreign_key", "visits", "[11]"] in conflicts, "Ann's visit, or a foreign_key conflict", f"{rows=}, {conflicts=}")
