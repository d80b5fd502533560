"""A child belongs to the parent that its author saw. If that key has passed to another row, the child is a `foreign_key` conflict.

The server renumbers Bob from 2 to 9, while a laptop prescribes for him. After a sync, the prescription is a conflict with the cause `parent_moved`.
The server then registers Cy under the free key 2. The conflict closes, and Bob's prescription is Cy's, although Bob still exists.
conflicts.md has a caveat for the insert of "a missing parent". The control registers Cy before the sync, and the conflict stays.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, print_line, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON UPDATE CASCADE)",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
)
server.run_query("UPDATE patients SET id = 9 WHERE name = 'Bob'")
laptop.run_query("INSERT INTO prescriptions SELECT 20, id FROM patients WHERE name = 'Bob'")
if not IS_CONTROL:
    sync_nodes(server, laptop)
try:
    server.run_query("INSERT INTO patients VALUES (2, 'Cy')")
except SqlError as error:
    print_line(f"the insert was refused: {error}")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name FROM prescriptions JOIN patients ON patients.id = patient_id", [["Bob"]])
