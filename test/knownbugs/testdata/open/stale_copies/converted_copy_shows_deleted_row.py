"""A stale node copies a table under other keys and drops the old one. The copy of a patient whom another node had deleted is shown; only the dropped table has a conflict.

The control keeps the keys.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

stale, current = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')")
current.run_query("DELETE FROM patients WHERE id = 1")
stale.commit_statements(
    "CREATE TABLE people (id INT PRIMARY KEY, name VARCHAR(20))",
    f"INSERT INTO people SELECT {'id' if IS_CONTROL else 'id + 100'}, name FROM patients",
    "DROP TABLE patients",
)
sync_nodes(stale, current)
rows = current.run_query("SELECT name FROM people ORDER BY id")
report_result(rows == [["Bob"]], [["Bob"]], f"{rows}, conflicts={list_conflicts(current)}")
