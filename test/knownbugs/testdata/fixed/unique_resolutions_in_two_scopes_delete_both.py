"""A resolution affirms the other duplicates, and two different concurrent resolutions reopen the conflict (docs/concepts/conflicts.md).

Two clinics register one person under one chart. Each clinic's scoped laptop lists the `unique` conflict and resolves it with `delete`, its only action.
After the sync both patients and their visits are deleted, and no conflict is open. The control uses full laptops.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, Node, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import list_conflicts, try_statements

server = create_clinic_server()
north, south = (Node(name, server) if IS_CONTROL else join_scoped_node(name, server, name) for name in ("north", "south"))
north.run_query("UPDATE patients SET chart = 'C-7' WHERE id = 1")
south.run_query("UPDATE patients SET chart = 'C-7' WHERE id = 2")
sync_with_peer(server, north, south, north)
for laptop, key in (north, "[1]"), (south, "[2]"):
    (conflict_id,) = [row[0] for row in laptop.run_query("SELECT id, row_key FROM mesh_conflicts") if row[1] == key]
    try_statements(laptop, f"CALL mesh_resolve('{conflict_id}', 'delete')")
sync_with_peer(server, north, south)
patients, conflicts = server.run_query("SELECT id FROM patients"), list_conflicts(server)
report_result(bool(patients or conflicts), "a patient or a conflict on the server", f"patients={patients}, conflicts={conflicts}")
