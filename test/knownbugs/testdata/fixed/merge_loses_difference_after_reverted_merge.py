"""A branch's merged difference is lost without a conflict, if an earlier merge that did not contain it is reverted (P4, H14, H15).

A branch takes 20 and 5 from 100, reverts the 5, and is merged: 80. It then undoes its revert, and is merged again. The revert of the first merge
must add only 20, and leave 95, whether it precedes or follows the second merge. CASE_CONTROL=1 omits that revert, and expects 75.
"""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1)
actual = []
for name in ("early", "late"):
    node.commit_statements(f"CREATE TABLE {name} (id INT PRIMARY KEY, units INT COMMENT 'mesh:merge=sum')", f"INSERT INTO {name} VALUES (1, 100)")
    node.commit_statements(f"CALL mesh_branch('{name}')", f"USE `main@{name}`", f"UPDATE {name} SET units = units - 20")
    update_id = node.commit_statements(f"UPDATE {name} SET units = units - 5")
    revert_id = node.commit_statements(f"CALL mesh_revert('{update_id}')")
    merge_id = node.commit_statements("USE main", f"CALL mesh_merge('{name}')")
    if name == "early" and not IS_CONTROL:
        node.run_query(f"CALL mesh_revert('{merge_id}')")
    node.commit_statements(f"USE `main@{name}`", f"CALL mesh_revert('{revert_id}')", "USE main", f"CALL mesh_merge('{name}')")
    if name == "late" and not IS_CONTROL:
        node.run_query(f"CALL mesh_revert('{merge_id}')")
    conflict_count = int(node.get_value(f"SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = '{name}'"))
    actual.append((node.get_value(f"SELECT units FROM {name}"), conflict_count))
expected = "75" if IS_CONTROL else "95"
report_result(all(units == expected or conflict_count > 0 for units, conflict_count in actual), f"{expected} or a conflict, twice", actual)
