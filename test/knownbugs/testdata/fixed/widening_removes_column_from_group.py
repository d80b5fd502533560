"""The columns of a `mesh:group` are written and chosen together.

A migration widens one column of a group, with the MODIFY that an ORM issues. That keeps a policy, but removes the group, without a warning. Later, one node
changes the drug and another the dose, and the merge shows the new drug with the other drug's dose, in no conflict. The control repeats the comment.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes

COMMENT = "COMMENT 'mesh:group=medication'"
server, laptop = create_cluster(2, f"CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR(10) {COMMENT}, dose INT {COMMENT})", "INSERT INTO prescriptions VALUES (1, 'aspirin', 100)")
try:
    server.run_query(f"ALTER TABLE prescriptions MODIFY drug VARCHAR(40) {COMMENT if IS_CONTROL else ''}")
except SqlError as error:
    report_result(True, "a group, a warning or a refusal", error)
if warnings := server.run_query("SHOW WARNINGS"):
    report_result(True, "a group, a warning or a refusal", warnings)
sync_nodes(server, laptop)
laptop.run_query("UPDATE prescriptions SET dose = 1000")
server.run_query("UPDATE prescriptions SET drug = 'morphine'")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT drug, dose FROM prescriptions", [["morphine", "100"]], [["aspirin", "1000"]])
