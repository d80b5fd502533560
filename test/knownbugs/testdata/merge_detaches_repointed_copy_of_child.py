#!/usr/bin/env python3
# A branch gives Bob's visit to Ann, changes its key, and deletes her. The node deletes Bob, and its edit keeps Ann. The merge
# detaches the visit under its new key, which has no conflict (docs/history.md, Merging rows). The control keeps Bob.
import os

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', NULL), (2, 'Bob', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 2)",
    "CALL mesh_branch('work')",
)
if not IS_CONTROL:
    node.run_query("DELETE FROM patients WHERE id = 2")
node.run_query("UPDATE `main@work`.visits SET id = 17, patient = 1")
node.commit_statements("DELETE FROM `main@work`.patients", "UPDATE patients SET phone = '555'", "CALL mesh_merge('work')")
actual = node.run_query("SELECT patient FROM visits WHERE id = 17")
conflict_count = int(node.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'visits' AND kind = 'update'"))
report_result(actual == [["1"]] or conflict_count > 0, "patient=1, or conflict_count>0 in visits", f"{actual}, {conflict_count=}")
