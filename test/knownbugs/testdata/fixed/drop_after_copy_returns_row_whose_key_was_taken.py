"""A deleted row returns only through a revert or resolution, and a drop lists each deletion that its copy has missed.

A migration copies the patients. Another node then deletes a duplicate record, and gives its number to the surviving one. That arrives by sync before the drop. The new
table shows the deleted record under that number, with no conflict. The control gives the survivor an unused number.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

KEY = "9" if IS_CONTROL else "1"
a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none'), (2, 'penicillin')")
a.set_drop_cutoff()
a.commit_statements("CREATE TABLE people (id BIGINT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO people SELECT * FROM patients")
sync_nodes(a, b)
b.commit_statements("DELETE FROM patients WHERE id = 1", f"UPDATE patients SET id = {KEY} WHERE id = 2")
sync_nodes(a, b)
a.run_query("DROP TABLE patients")
assert_rows_or_conflict(a, "SELECT * FROM people ORDER BY id", [[KEY, "penicillin"]])
