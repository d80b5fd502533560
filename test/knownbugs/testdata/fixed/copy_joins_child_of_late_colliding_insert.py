#!/usr/bin/env python3
"""A child belongs to the parent that its author saw, or is a `foreign_key` conflict.

A server and a laptop each give a new patient the number 3, and the laptop prescribes for its own. Before they sync, the server copies the patients to a new table
and moves the foreign key. The old table has a `schema` conflict for the laptop's patient, but her prescription joins the server's and has none.
The control does not migrate.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

FOREIGN_KEY = "CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES {} (id)"
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", f"CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, {FOREIGN_KEY.format('patients')})")
server.run_query("INSERT INTO patients VALUES (3, 'Dan')")
laptop.commit_statements("INSERT INTO patients VALUES (3, 'Eve')", "INSERT INTO prescriptions VALUES (1, 3)")
if not IS_CONTROL:
    server.commit_statements(
        "CREATE TABLE people LIKE patients",
        "INSERT INTO people SELECT * FROM patients",
        "ALTER TABLE prescriptions DROP FOREIGN KEY owner",
        f"ALTER TABLE prescriptions ADD {FOREIGN_KEY.format('people')}",
        "DROP TABLE patients",
    )
sync_nodes(server, laptop)
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'prescriptions'"))
report_result(conflict_count > 0, "a conflict of the prescription", f"conflict_count={conflict_count}")
