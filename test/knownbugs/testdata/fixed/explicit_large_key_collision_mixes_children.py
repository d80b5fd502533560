"""Two inserts of one key are a collision: each child whose author saw one of them is a `foreign_key` conflict, and an UPDATE does not close it
(conflicts.md, "Concurrent inserts"). The manual exempts only generated keys above 2^40.

An application numbers patients with MAX(id) + 1 in a BIGINT AUTO_INCREMENT column whose generated keys are above 2^40. Two nodes insert Dan and Eve,
each with a visit. Dan's visit is joined to Eve and is in no conflict, and `separate` is not offered. The control has no AUTO_INCREMENT.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(
    2,
    f"CREATE TABLE patients (id BIGINT {'' if IS_CONTROL else 'AUTO_INCREMENT'} PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id BIGINT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (78944212122823, 'Ann')",
)
for node, name, visit_id in ((a, "Dan", 30), (b, "Eve", 31)):
    key = node.get_value("SELECT MAX(id) + 1 FROM patients")
    node.commit_statements(f"INSERT INTO patients VALUES ({key}, '{name}')", f"INSERT INTO visits VALUES ({visit_id}, {key})")
sync_nodes(a, b)
rows = a.run_query("SELECT v.id, p.name FROM visits v JOIN patients p ON p.id = v.patient_id ORDER BY v.id")
conflict_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'visits'"))
report_result(rows == [["30", "Dan"], ["31", "Eve"]] or conflict_count > 0, "each visit with its patient, or a conflict of a visit", f"rows={rows}, visit_conflict_count={conflict_count}")
