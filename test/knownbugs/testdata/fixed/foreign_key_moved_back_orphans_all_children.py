"""ADD FOREIGN KEY gives the children that it sees to the rows with their values, unless they were conflicts before (schema-changes.md).

On one node, an application copies the patients to a new table, and moves the foreign key there. The migration is then rolled back by moving the foreign key to
the unchanged old table. Every visit becomes a foreign_key conflict, and its patient can be deleted. The control copies by INSERT ... SELECT.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import list_conflicts, try_statement

(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT visit_patient FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
    "INSERT INTO visits VALUES (1, 1), (2, 2)",
    "CREATE TABLE people LIKE patients",
    "INSERT INTO people " + ("SELECT * FROM patients" if IS_CONTROL else "VALUES (1, 'Ann'), (2, 'Bob')"),
)
for parent in ("people", "patients"):
    node.commit_statements("ALTER TABLE visits DROP FOREIGN KEY visit_patient", f"ALTER TABLE visits ADD CONSTRAINT visit_patient FOREIGN KEY (patient_id) REFERENCES {parent} (id)")
conflicts = list_conflicts(node)
is_restricted = isinstance(try_statement(node, "DELETE FROM patients WHERE id = 1"), SqlError)
report_result(not conflicts and is_restricted, "no conflict, and a refused DELETE", f"{conflicts}, is_restricted={is_restricted}")
