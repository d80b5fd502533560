"""The revert of an update of a deleted row opens a `delete` conflict. Reverting that revert must close it, also beside `ON UPDATE CURRENT_TIMESTAMP` (H2, H9).

The conflict stays, for the timestamp alone. CASE_CONTROL=1 omits `ON UPDATE`, and so the default policy `max`.
"""

from harness import IS_CONTROL, create_cluster, report_result

attribute = "" if IS_CONTROL else "ON UPDATE CURRENT_TIMESTAMP(6)"
(a,) = create_cluster(1, f"CREATE TABLE patients (id INT PRIMARY KEY, phone INT, updated_at DATETIME(6) {attribute})", "INSERT INTO patients VALUES (1, 0, NOW(6))")
update: str = a.commit_statements("UPDATE patients SET phone = 1")
revert: str = a.commit_statements("DELETE FROM patients", f"CALL mesh_revert('{update}')")
a.run_query(f"CALL mesh_revert('{revert}')")
conflicts = a.run_query("SELECT kind, detail FROM mesh_conflicts")
report_result(conflicts == [], [], conflicts)
