"""A child belongs to the parent that its author saw.

A laptop deletes Bob, gives his number to Ed, and prescribes for Ed. A server copies the patients to a new table under the same keys, and moves the foreign
key. After a sync, Ed's prescription joins Bob and has no conflict, although its reference records Ed. The control migrates by ALTER TABLE.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

FOREIGN_KEY = "CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id)"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    f"CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), {FOREIGN_KEY})",
    "INSERT INTO patients VALUES (2, 'Bob')",
)
laptop.commit_statements("DELETE FROM patients WHERE id = 2", "INSERT INTO patients VALUES (2, 'Ed')", "INSERT INTO prescriptions VALUES (1, 2, 'insulin')")
if IS_CONTROL:
    server.commit_statements("ALTER TABLE prescriptions DROP FOREIGN KEY owner", "ALTER TABLE patients MODIFY name VARCHAR(80)", f"ALTER TABLE prescriptions ADD {FOREIGN_KEY}")
else:
    server.commit_statements(
        "RENAME TABLE patients TO old_patients",
        "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(80))",
        "INSERT INTO patients SELECT * FROM old_patients",
        "ALTER TABLE prescriptions DROP FOREIGN KEY owner",
        f"ALTER TABLE prescriptions ADD {FOREIGN_KEY}",
        "DROP TABLE old_patients",
    )
sync_nodes(server, laptop)
rows = server.run_query("SELECT name, drug FROM prescriptions r JOIN patients p ON p.id = r.patient_id")
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'prescriptions'"))
report_result(rows == [["Ed", "insulin"]] or conflict_count > 0, "[['Ed', 'insulin']] or a conflict of the prescription", f"rows={rows}, conflict_count={conflict_count}")
