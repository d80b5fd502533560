"""A parent table is truncated, and filled with the same rows under foreign_key_checks = 1. Its children stay conflicts. The control fills it under 0."""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

FILL = "INSERT INTO drugs VALUES (1, 'aspirin')"
(node,) = create_cluster(
    1,
    "CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug_id INT, FOREIGN KEY (drug_id) REFERENCES drugs (id))",
    FILL,
    "INSERT INTO prescriptions VALUES (1, 1)",
)
node.commit_statements("SET foreign_key_checks = 0", "TRUNCATE drugs", f"SET foreign_key_checks = {int(not IS_CONTROL)}", FILL)
conflicts = list_conflicts(node)
report_result(conflicts == [], "conflicts=[]", conflicts)
