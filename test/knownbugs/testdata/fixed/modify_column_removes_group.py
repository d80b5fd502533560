"""The columns of a `mesh:group` are written and chosen together.

A migration widens the dose with MODIFY and no comment, as an ORM does. That keeps a policy, but removes the column from its group without a warning.
One node's drug then gets another's dose, without a conflict. The control repeats the comment.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from queries import try_statement

a, b = create_cluster(
    2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR(10) COMMENT 'mesh:group=dosage', dose INT COMMENT 'mesh:group=dosage')", "INSERT INTO prescriptions VALUES (1, 'aspirin', 5)"
)
try_statement(a, "ALTER TABLE prescriptions MODIFY dose BIGINT" + (" COMMENT 'mesh:group=dosage'" if IS_CONTROL else ""))
sync_nodes(a, b)
a.run_query("UPDATE prescriptions SET drug = 'warfarin'")
b.run_query("UPDATE prescriptions SET dose = 500")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT drug, dose FROM prescriptions", [["warfarin", "5"]], [["aspirin", "500"]])
