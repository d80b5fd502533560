"""A laptop that is invited again into another scope downloads the patients of its name's previous scope.

A scoped node gets no readable value of another scope. scoped-sync.md: a server that has not received the assignment of an
invitation sends no rows.
Steps: laptop-7 is in the scope south. The administrator revokes it, and invites the name into the scope north. The new, empty directory
joins through server b, which has not yet received these two commits. The control syncs b first.
"""

from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes
from nodes import try_scoped_join

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, clinic VARCHAR(10), diagnosis TEXT)",
    "INSERT INTO patients (clinic, diagnosis) VALUES ('north', 'asthma'), ('south', 'hepatitis')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    """CALL mesh_set_scope('north', '["north"]')""",
    """CALL mesh_set_scope('south', '["south"]')""",
)
b = Node("b", a)
previous_laptop = try_scoped_join("laptop-7", a, "south")
if previous_laptop.process is None:
    raise RuntimeError("the first join of laptop-7 failed")
previous_laptop.stop_process()
sync_nodes(a, b)
if a.run_command("members revoke", "laptop-7").returncode:
    raise RuntimeError("the revocation of laptop-7 failed")
if IS_CONTROL:
    a.run_command("invite", "--name", "laptop-7", "--scope", "north")
    sync_nodes(a, b)
laptop = try_scoped_join("laptop-7", a, "north", peer=b, directory_name="replacement")
rows = laptop.run_query("SELECT clinic, diagnosis FROM patients") if laptop.process else []
report_result(all(clinic == "north" for clinic, _ in rows), "only rows of north, or a refused join, on a laptop invited with --scope north", rows)
