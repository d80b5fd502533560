"""The same migration on several disconnected nodes counts each step once.

A migration adds a column with the policy latest, and assigns its default to all rows. Node a runs it, and a nurse then sets the risk of a patient. Node b, offline,
runs the migration later. Its UPDATE changes no row, but hides the nurse's value without a conflict. The control's migration has no UPDATE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import advance_clock

MIGRATION = ["ALTER TABLE patients ADD risk VARCHAR(10) DEFAULT 'none' COMMENT 'mesh:merge=latest'"] + ([] if IS_CONTROL else ["UPDATE patients SET risk = 'none'"])
a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')")
a.commit_statements(*MIGRATION, "UPDATE patients SET risk = 'high' WHERE id = 1")
advance_clock()
b.commit_statements(*MIGRATION)
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT risk FROM patients", [["high"]])
