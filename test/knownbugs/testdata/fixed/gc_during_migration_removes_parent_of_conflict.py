"""Collection keeps what an open conflict can restore, and a foreign key that is added again keeps its conflicts (schema-changes.md).

A deleted patient has a new prescription, in a `foreign_key` conflict. A migration drops the foreign key and adds it again, as an ORM does. `gc` runs in
between, and collects the patient's tombstone. The conflict is listed again, and `restore` is refused on every node. The control collects after the migration.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

FOREIGN_KEY = "CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id)"
server, laptop = nodes = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", f"CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, {FOREIGN_KEY})", "INSERT INTO patients VALUES (1, 'Ann')"
)
laptop.run_query("INSERT INTO prescriptions VALUES (1, 1)")
server.run_query("DELETE FROM patients")
sync_nodes(*nodes)
for statement in ("DROP FOREIGN KEY owner", f"ADD {FOREIGN_KEY}"):
    server.run_query(f"ALTER TABLE prescriptions {statement}")
    sync_nodes(*nodes)
    for node in nodes if statement.startswith("ADD") == IS_CONTROL else []:
        node.run_command("gc", "--older-than", "0s").check_returncode()
try:
    server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
    actual = server.run_query("SELECT * FROM patients")
except SqlError as error:
    actual = error
report_result(actual == [["1", "Ann"]], "that restore returns Ann", actual)
