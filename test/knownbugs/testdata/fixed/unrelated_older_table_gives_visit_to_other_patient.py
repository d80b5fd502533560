"""No migration: the older table staff has the usual columns of patients. Ada's visit and Ada are deleted, Bob gets her key, and the visit's deletion is reverted.

Both count as copies of staff row 1, so Ada's visit returns as Bob's, without a conflict. Format 4 opens a `foreign_key` conflict. In the control, the staff row has another key.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

COLUMNS = "id INT PRIMARY KEY, name VARCHAR(40), clinic INT DEFAULT 1, is_active BOOLEAN DEFAULT TRUE, deleted_at DATETIME"
[node] = create_cluster(
    1,
    f"CREATE TABLE staff ({COLUMNS})",
    "CREATE TABLE shifts (id INT PRIMARY KEY, staff_id INT, FOREIGN KEY (staff_id) REFERENCES staff (id))",
    f"INSERT INTO staff (id, name) VALUES ({9 if IS_CONTROL else 1}, 'Nurse Lee')",
    f"CREATE TABLE patients ({COLUMNS}, born DATE)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(20), FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients (id, name, born) VALUES (1, 'Ada', '1950-01-01')",
    "INSERT INTO visits VALUES (1, 1, 'visit of Ada')",
)
deletion = node.commit_statements("DELETE FROM visits")
node.run_query("DELETE FROM patients WHERE id = 1")
node.commit_statements("INSERT INTO patients (id, name, born) VALUES (1, 'Bob', '1999-09-09')", f"CALL mesh_revert('{deletion}')")
assert_rows_or_conflict(node, "SELECT name, note FROM patients JOIN visits ON patient_id = patients.id", [])
