#!/usr/bin/env python3
# Node a deletes Ann (key 1), inserts Cy under key 1, syncs, and reverts both commits, so Ann returns. Offline node b deletes Cy.
# After the sync Ann, whom b never deleted, is hidden on both nodes, and `keep` of the delete conflict removes her.
# The control leaves out b's deletion.
import os

from harness import create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')")
deletion = a.commit_statements("DELETE FROM patients WHERE id = 1")
insertion = a.commit_statements("INSERT INTO patients VALUES (1, 'Cy')")
sync_nodes(a, b)
a.commit_statements(f"CALL mesh_revert('{insertion}')", f"CALL mesh_revert('{deletion}')")
if os.environ.get("CASE_CONTROL") != "1":
    assert b.run_query("DELETE FROM patients WHERE name = 'Cy'") == 1
sync_nodes(a, b)
rows, conflicts = a.run_query("SELECT name FROM patients ORDER BY id"), a.run_query("SELECT kind, row_key FROM mesh_conflicts")
report_result(rows == [["Ann"], ["Bob"]], "Ann and Bob", f"{rows}, conflicts={conflicts}")
