"""`restore` must not replace a NULL that a user wrote, except beside an `update` conflict that holds it (docs/concepts/conflicts.md).

Three nodes concurrently give a van another driver, clear its driver, and delete its driver, which also sets the reference to NULL.
`keep` accepts the NULL. A `restore` of the deleted driver then gives the van that driver again, and no conflict holds the user's NULL.
The control leaves out `keep`.
"""

import json
import time

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b, c = create_cluster(
    3,
    "CREATE TABLE drivers (id INT PRIMARY KEY, phone VARCHAR(20))",
    "CREATE TABLE vans (id INT PRIMARY KEY, driver_id INT, FOREIGN KEY (driver_id) REFERENCES drivers (id) ON DELETE SET NULL)",
    "INSERT INTO drivers VALUES (1, '111'), (2, '222')",
    "INSERT INTO vans VALUES (7, 1)",
)
a.commit_statements("UPDATE vans SET driver_id = 2", "UPDATE drivers SET phone = '333' WHERE id = 1")
for node, statement in (b, "UPDATE vans SET driver_id = NULL"), (c, "DELETE FROM drivers WHERE id = 1"):
    time.sleep(0.05)  # The deletion's NULL must have the latest clock.
    node.run_query(statement)
sync_nodes(a, b, c)
for table, action in ([] if IS_CONTROL else [("vans", "keep")]) + [("drivers", "restore")]:
    conflict_id = a.get_value(f"SELECT id FROM mesh_conflicts WHERE table_name = '{table}'")
    a.run_query(f"CALL mesh_resolve('{conflict_id}', '{action}')")
driver_id = a.get_value("SELECT driver_id FROM vans")
held_values = [version["value"] for (detail,) in a.run_query("SELECT detail FROM mesh_conflicts WHERE table_name = 'vans'") for version in json.loads(detail)["versions"]]
report_result(driver_id is None or None in held_values, "driver_id=None, or a conflict that holds NULL", f"driver_id={driver_id}, held_values={held_values}")
