"""Revoking an administrator silently undoes its narrowing of a scope and its list of accounts, so laptops get the rows and hashes again.

A revocation voids only invitations and account changes, and keeps even those that remove access (DROP USER, REVOKE).
Steps: administrator b removes the clinic south from the scope north and limits its accounts; server c receives both commits. Administrator a, which
has not, revokes b, and syncs with c. A laptop then joins the scope. The control syncs a with c before the revocation.
"""

from api import create_account
from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes
from nodes import join_administrator, try_scoped_join

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, clinic VARCHAR(10))",
    "INSERT INTO patients (clinic) VALUES ('north'), ('south')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    """CALL mesh_set_scope('north', '["north", "south"]')""",
)
create_account(a, "nurse")
create_account(a, "director")
b, c = join_administrator("b", a), Node("c", a)
sync_nodes(a, b, c)
b.commit_statements("""CALL mesh_set_scope('north', '["north"]')""", """CALL mesh_set_scope_accounts('north', '["nurse"]')""")
sync_nodes(b, c)
b.stop_process()
if IS_CONTROL:
    sync_nodes(a, c)
if a.run_command("members revoke", "b").returncode:
    raise RuntimeError("the revocation of b failed")
sync_nodes(a, c)
laptop = try_scoped_join("laptop", a, "north")
clinics = [clinic for clinic, in laptop.run_query("SELECT clinic FROM patients ORDER BY clinic")]
has_unlisted_hash = laptop.get_value("SELECT COUNT(*) FROM mysql.user WHERE user = 'director'") != "0"
conflict_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(
    clinics == ["north"] and not has_unlisted_hash or conflict_count > 0,
    "clinics=['north'] and has_unlisted_hash=False, or a conflict",
    f"clinics={clinics}, has_unlisted_hash={has_unlisted_hash}, conflict_count={conflict_count}",
)
