"""A migration copies some rows of a table into an older table. A laptop's edit of a copied row arrives before the drop, which loses it without a conflict.

The control copies without a condition.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2, "CREATE TABLE people (id INT PRIMARY KEY, allergy VARCHAR(20))", "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none'), (2, 'none')"
)
server.set_drop_cutoff()
laptop.run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
server.run_query("INSERT INTO people SELECT * FROM patients" + ("" if IS_CONTROL else " WHERE id < 2"))
sync_nodes(server, laptop)
server.run_query("DROP TABLE patients")
assert_rows_or_conflict(server, "SELECT allergy FROM people WHERE id = 1", [["penicillin"]])
