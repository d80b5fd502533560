"""After restore, revert and revert, the next revert does not delete the row again, although nobody has edited it since.

The control omits the concurrent update that restore returned, and reverts the deletion instead.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import get_conflict_id, list_conflicts

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(9), dose INT COMMENT 'mesh:merge=latest')", "INSERT INTO patients VALUES (1, 'Ann', 1)")
if not IS_CONTROL:
    laptop.run_query("UPDATE patients SET dose = 2")
deletion: str = server.commit_statements("DELETE FROM patients WHERE id = 1")
sync_nodes(server, laptop)
commit: str = server.get_value(f"CALL mesh_revert('{deletion}')" if IS_CONTROL else f"CALL mesh_resolve('{get_conflict_id(server)}', 'restore')")
for _ in range(3):
    commit = server.get_value(f"CALL mesh_revert('{commit}')")
rows = server.run_query("SELECT * FROM patients")
report_result(rows == [], "no row", f"{rows}, conflicts={list_conflicts(server)}")
