"""A foreign key moves to rows that are no copies. A revert then returns a child's earlier reference, which is a conflict although its parent exists.

The control reverts before the move.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

(node,) = create_cluster(
    1,
    "CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug_id INT, CONSTRAINT old_drug FOREIGN KEY (drug_id) REFERENCES drugs (id))",
    "INSERT INTO drugs VALUES (1, 'aspirin'), (2, 'insulin')",
    "INSERT INTO prescriptions VALUES (1, 1)",
)
revert = f"CALL mesh_revert('{node.commit_statements('UPDATE prescriptions SET drug_id = 2')}')"
move = [
    "CREATE TABLE products (number INT PRIMARY KEY, code INT, price INT)",
    "INSERT INTO products VALUES (1, 100, 5), (2, 200, 6)",
    "ALTER TABLE prescriptions DROP FOREIGN KEY old_drug",
    "ALTER TABLE prescriptions ADD FOREIGN KEY (drug_id) REFERENCES products (number)",
]
node.commit_statements(*([revert, *move] if IS_CONTROL else [*move, revert]))
conflicts = list_conflicts(node)
report_result(conflicts == [], "conflicts=[]", conflicts)
