"""After an application's copy, ADD FOREIGN KEY gives the children that it sees to the rows with their values (schema-changes.md).

On one node, a migration moves the patients out of a table of people, which keeps the staff, and moves the foreign key of the visits. Every visit becomes a
foreign_key conflict, although none was one before and nothing is concurrent. The control deletes the old rows after ADD FOREIGN KEY.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

(node,) = create_cluster(
    1,
    "CREATE TABLE people (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT visit_person FOREIGN KEY (patient_id) REFERENCES people (id))",
    "INSERT INTO people VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Nurse')",
    "INSERT INTO visits VALUES (1, 1), (2, 2)",
    "CREATE TABLE patients LIKE people",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
    "ALTER TABLE visits DROP FOREIGN KEY visit_person",
)
steps = ["DELETE FROM people WHERE id < 3", "ALTER TABLE visits ADD FOREIGN KEY (patient_id) REFERENCES patients (id)"]
node.commit_statements(*(reversed(steps) if IS_CONTROL else steps))
report_result(not list_conflicts(node), "no conflict", list_conflicts(node))
