"""The columns of a composite foreign key form a group, "so a merge never makes a reference that nobody wrote" (conflicts.md, "Groups").

A prescription refers to a visit by (patient_id, visit_number), and patient_id is part of its own primary key. One node moves it to visit (2, 1), and
another to visit (1, 2). All nodes then show it under visit (2, 2), with no conflict. The control leaves patient_id out of the primary key.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

primary_key = "line" if IS_CONTROL else "patient_id, line"
a, b = create_cluster(
    2,
    "CREATE TABLE visits (patient_id INT, visit_number INT, PRIMARY KEY (patient_id, visit_number))",
    f"CREATE TABLE prescriptions (patient_id INT, line INT, visit_number INT, PRIMARY KEY ({primary_key}), " "FOREIGN KEY (patient_id, visit_number) REFERENCES visits (patient_id, visit_number))",
    "INSERT INTO visits VALUES (1, 1), (1, 2), (2, 1), (2, 2)",
    "INSERT INTO prescriptions VALUES (1, 1, 1)",
)
a.run_query("UPDATE prescriptions SET patient_id = 2")
b.run_query("UPDATE prescriptions SET visit_number = 2")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT patient_id, visit_number FROM prescriptions", [["2", "1"]], [["1", "2"]])
