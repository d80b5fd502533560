"""Under foreign_key_checks=0, the children that a node sees belong to the rows with which it replaces their parents (conflicts.md, "Children of a reused key").

A reference table is reloaded by TRUNCATE and INSERT of the same rows, as by a data-only dump. TRUNCATE commits, so the two cannot be one transaction. Every child
becomes a foreign_key conflict, and RESTRICT no longer protects its parent. The control reloads by DELETE and INSERT in one transaction.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import list_conflicts, try_statement

FILL = "INSERT INTO drugs VALUES (1, 'aspirin'), (2, 'insulin')"
(node,) = create_cluster(
    1,
    "CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug_id INT, FOREIGN KEY (drug_id) REFERENCES drugs (id))",
    FILL,
    "INSERT INTO prescriptions VALUES (1, 1), (2, 2)",
)
node.commit_statements("SET foreign_key_checks = 0", *(["BEGIN", "DELETE FROM drugs", FILL, "COMMIT"] if IS_CONTROL else ["TRUNCATE drugs", FILL]), "SET foreign_key_checks = 1")
conflicts = list_conflicts(node)
is_restricted = isinstance(try_statement(node, "DELETE FROM drugs WHERE id = 1"), SqlError)
report_result(not conflicts and is_restricted, "no conflict, and a refused DELETE", f"{conflicts}, is_restricted={is_restricted}")
