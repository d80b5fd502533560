"""`restore` of a `schema` conflict undoes the drop (conflicts.md, "Schema conflicts").

A table has an audit trigger. One node drops it by mistake while another inserts a row. `restore` returns the table, but not its trigger, and no
conflict says so: later inserts are not audited. The control reverts the drop, which returns the trigger.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(
    2,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR(20))",
    "CREATE TABLE audit (prescription_id INT PRIMARY KEY)",
    "CREATE TRIGGER record_insert AFTER INSERT ON prescriptions FOR EACH ROW INSERT INTO audit VALUES (NEW.id)",
)
drop = a.commit_statements("DROP TABLE prescriptions")
b.run_query("INSERT INTO prescriptions VALUES (1, 'aspirin')")
sync_nodes(a, b)
conflict_id = a.get_value("SELECT id FROM mesh_conflicts")
a.run_query(f"CALL mesh_revert('{drop}')" if IS_CONTROL else f"CALL mesh_resolve('{conflict_id}', 'restore')")
a.run_query("INSERT INTO prescriptions VALUES (2, 'morphine')")
assert_rows_or_conflict(a, "SELECT prescription_id FROM audit ORDER BY prescription_id", [["1"], ["2"]])
