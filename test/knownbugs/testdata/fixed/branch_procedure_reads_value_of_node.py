"""A branch is a private copy of the node, and stored objects use the tables of their own database (sql-programs.md).

A procedure adds up main.visits. On a branch that has corrected the fees, it stores the node's total in the branch's table. A stored function reads the node too.
The control omits the database name.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statement

table_name = "visits" if IS_CONTROL else "main.visits"
(node,) = create_cluster(
    1,
    "CREATE TABLE visits (id INT PRIMARY KEY, fee INT)",
    "INSERT INTO visits VALUES (1, 5)",
    "CREATE TABLE totals (id INT PRIMARY KEY, fee INT)",
    f"CREATE PROCEDURE store_total() INSERT INTO totals SELECT 1, SUM(fee) FROM {table_name}",
    "CALL mesh_branch('study')",
    "USE `main@study`",
    "UPDATE visits SET fee = 100",
)
try_statement(node, "CALL store_total()")
totals = node.run_query("SELECT fee FROM totals")
report_result(totals in ([["100"]], []), "totals=[['100']], or a refusal", f"totals={totals}")
