"""A child must not be a `foreign_key` conflict while its own parent is shown, and must follow that parent's ON DELETE action (docs/concepts/conflicts.md).

A branch deletes a driver, which sets a van's driver_id to NULL. The node deletes the van and edits the driver, so the merge withholds the driver's deletion.
The van's deletion is then reverted. The van refers to its driver, but a `foreign_key` conflict says that the key "has passed to another row".
Deleting the driver then leaves the van's reference dangling. The control reverts the van's deletion before the merge.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE drivers (id INT PRIMARY KEY, phone VARCHAR(20))",
    "CREATE TABLE vans (id INT PRIMARY KEY, driver_id INT, FOREIGN KEY (driver_id) REFERENCES drivers (id) ON DELETE SET NULL)",
    "INSERT INTO drivers VALUES (1, '111')",
    "INSERT INTO vans VALUES (7, 1)",
    "CALL mesh_branch('cleanup')",
    "DELETE FROM `main@cleanup`.drivers WHERE id = 1",
    "UPDATE drivers SET phone = '222' WHERE id = 1",
)
deletion_commit = a.commit_statements("DELETE FROM vans WHERE id = 7")
statements = ["CALL mesh_merge('cleanup')", f"CALL mesh_revert('{deletion_commit}')"]
a.commit_statements(*(reversed(statements) if IS_CONTROL else statements))
conflict_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE kind = 'foreign_key'"))
a.run_query("DELETE FROM drivers WHERE id = 1")
rows = a.run_query("SELECT * FROM vans")
report_result(
    (conflict_count, rows) == (0, [["7", None]]), "foreign_key_conflict_count=0, and vans=[['7', None]] after the driver's deletion", f"foreign_key_conflict_count={conflict_count}, and vans={rows}"
)
