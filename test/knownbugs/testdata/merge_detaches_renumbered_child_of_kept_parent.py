#!/usr/bin/env python3
# A branch gives a visit another key and deletes Ann, which sets its reference to NULL. The node's edit keeps Ann, but the merge
# detaches her visit, which has no conflict (docs/history.md, Merging rows). d66b3e67 does too. The control omits the key update.
import os

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 1)",
    "CALL mesh_branch('work')",
)
if not IS_CONTROL:
    node.run_query("UPDATE `main@work`.visits SET id = 17")
node.commit_statements("DELETE FROM `main@work`.patients", "UPDATE patients SET phone = '555'", "CALL mesh_merge('work')")
actual = node.run_query("SELECT patient FROM visits")
conflict_count = int(node.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'visits'"))
report_result(actual == [["1"]] or conflict_count > 0, "patient=1, or conflict_count>0 in visits", f"{actual}, {conflict_count=}")
