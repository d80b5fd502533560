#!/usr/bin/env python3
"""A revert reopens the resolved conflict of two inserts over an added column. CASE_CONTROL=1 declares it in CREATE TABLE."""

import os

from harness import create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
COLUMNS = "id INT PRIMARY KEY, name VARCHAR(9)" + (", allergy VARCHAR(9)" if IS_CONTROL else "")

clinic, laptop = create_cluster(2, f"CREATE TABLE patients ({COLUMNS})")
if not IS_CONTROL:
    clinic.run_query("ALTER TABLE patients ADD allergy VARCHAR(9)")
laptop.commit_statements("INSERT INTO patients (id, name) VALUES (1, 'Bob')", "SELECT SLEEP(0.05)")
clinic.run_query("INSERT INTO patients VALUES (1, 'Ann', 'latex')")
sync_nodes(clinic, laptop)
deletion_id = clinic.commit_statements("DELETE FROM patients")
clinic.run_query("CALL mesh_resolve_all('keep')")
clinic.run_query(f"CALL mesh_revert('{deletion_id}')")
conflicts = clinic.run_query("SELECT kind, column_name FROM mesh_conflicts")
report_result(not conflicts, [], conflicts)
