"""A row that arrives after its foreign key was added belongs to the parent with its value, if that key never passed to another row.

The patients were once copied from a referenced table. Later, one node adds the first foreign key from notes to patients, while another inserts a note of an
unchanged patient. The note is a foreign_key conflict. The control fills the patients by INSERT ... VALUES.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

a, b = create_cluster(
    2,
    "CREATE TABLE clients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, client_id INT, FOREIGN KEY (client_id) REFERENCES clients (id))",
    "INSERT INTO clients VALUES (1, 'Ann')",
    "CREATE TABLE patients LIKE clients",
    "INSERT INTO patients " + ("VALUES (1, 'Ann')" if IS_CONTROL else "SELECT * FROM clients"),
    "CREATE TABLE notes (id INT PRIMARY KEY, patient_id INT)",
)
a.run_query("ALTER TABLE notes ADD FOREIGN KEY (patient_id) REFERENCES patients (id)")
b.run_query("INSERT INTO notes VALUES (1, 1)")
sync_nodes(a, b)
report_result(not list_conflicts(a), "no conflict", list_conflicts(a))
