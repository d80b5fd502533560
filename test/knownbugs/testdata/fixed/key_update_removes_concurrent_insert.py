"""An acknowledged edit is never lost. Different values of one cell are an `update` conflict, and "the primary key is a cell too" (conflicts.md).

One clinic records a latex allergy for patient 1 by mistake, and corrects the row to patient 2. Another clinic records that patient 1 does have a
latex allergy. After a sync only patient 2 has one, and no conflict is open. The control declares a foreign key for patient_id, and gets a conflict.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

foreign_key = ", FOREIGN KEY (patient_id) REFERENCES patients (id)" if IS_CONTROL else ""
a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "INSERT INTO patients VALUES (1), (2)",
    f"CREATE TABLE allergies (patient_id INT, allergen VARCHAR(20), PRIMARY KEY (patient_id, allergen){foreign_key})",
)
a.commit_statements("INSERT INTO allergies VALUES (1, 'latex')", "UPDATE allergies SET patient_id = 2 WHERE patient_id = 1")
b.run_query("INSERT INTO allergies VALUES (1, 'latex')")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT patient_id, allergen FROM allergies ORDER BY patient_id", [["1", "latex"], ["2", "latex"]])
