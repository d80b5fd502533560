"""A child belongs to the parent that its author saw, and a transaction keeps what it has read or gets error 1213.

A transaction inserts a prescription for patient 1, Ann. Sync then brings a commit that renumbers Ann to 9 and gives key 1 to Cy. The next statement
of the transaction moves it to the later snapshot, as every statement does under READ COMMITTED. COMMIT succeeds, and the prescription is Cy's on every node,
without a conflict. REPEATABLE READ does the same if the next statement writes any row that changed meanwhile. The control omits that statement, and gets 1213.
"""

import os

from harness import IS_CONTROL, SqlError, create_cluster, print_line, report_result, sync_nodes


def has_wrong_parent(isolation: str, next_statement: str) -> bool:
    server, clinic = create_cluster(
        2,
        "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
        "CREATE TABLE stock (id INT PRIMARY KEY, units INT)",
        "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), FOREIGN KEY (patient_id) REFERENCES patients (id) ON UPDATE CASCADE)",
        "INSERT INTO patients VALUES (1, 'Ann')",
        "INSERT INTO stock VALUES (1, 100)",
    )
    session = clinic.open_connection()
    for statement in (f"SET SESSION TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN", "INSERT INTO prescriptions VALUES (1, 1, 'insulin for Ann')"):
        session.run_query(statement)
    server.commit_statements("UPDATE patients SET id = 9 WHERE id = 1", "INSERT INTO patients VALUES (1, 'Cy')", "UPDATE stock SET units = 90")
    sync_nodes(clinic, server)
    try:
        if not IS_CONTROL:
            session.run_query(next_statement)
        session.run_query("COMMIT")
    except SqlError as error:
        if error.args[0] != 1213:
            raise
    sync_nodes(clinic, server)
    rows = server.run_query("SELECT name, drug FROM prescriptions JOIN patients ON patients.id = patient_id")
    conflicts = server.run_query("SELECT kind FROM mesh_conflicts WHERE table_name = 'prescriptions'")
    print_line(f"{isolation}: rows={rows}, conflicts={conflicts}")
    for node in (server, clinic):
        node.stop_process()
        os.rename(node.directory, f"{node.directory} {isolation}")
    return rows == [["Cy", "insulin for Ann"]] and not conflicts


cases = {"READ COMMITTED": "SELECT units FROM stock", "REPEATABLE READ": "UPDATE stock SET units = units - 1 WHERE id = 1"}
failed_levels = [isolation for isolation, statement in cases.items() if has_wrong_parent(isolation, statement)]
report_result(not failed_levels, "error 1213, the prescription under Ann, or a foreign_key conflict", f"the prescription under Cy without a conflict at levels {failed_levels}")
