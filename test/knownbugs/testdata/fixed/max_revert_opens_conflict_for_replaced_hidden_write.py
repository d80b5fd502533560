"""Two nodes write 44 and 54 to a `max` cell. After a sync, one writes 49, 67 and 18, and reverts 49. 18 must show without a conflict (history.md, Revert).

An `update` conflict offers 44, which 49 had replaced. CASE_CONTROL=1 omits 44.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
if not IS_CONTROL:
    a.run_query("UPDATE readings SET peak = 44")
b.run_query("UPDATE readings SET peak = 54")
sync_nodes(a, b)
updates = [a.commit_statements(f"UPDATE readings SET peak = {peak}") for peak in (49, 67, 18)]
a.run_query(f"CALL mesh_revert('{updates[0]}')")
actual = [a.get_value("SELECT peak FROM readings"), a.run_query("SELECT kind, detail FROM mesh_conflicts")]
report_result(actual == ["18", []], ["18", []], actual)
