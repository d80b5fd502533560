"""Administrator b invites administrator c, and c runs DROP USER and REVOKE. Administrator a, which is cut off, revokes b. After the sync, the dropped account logs in again
and the revoked privilege is back, on each node and without a conflict. The same statements on the revoked b itself stay in force."""

from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes


def promote_node(node: Node, inviter: Node) -> None:
    node.stop_process()
    invitation = inviter.run_command("invite", "--name", node.name, "--admin").stdout.strip()
    node.run_command("join", "--invite", invitation, "--peer", inviter.sync_address).check_returncode()
    node.start_process()


def read_access(node: Node) -> tuple[int, bool]:
    """Return the status of a login as dismissed, and whether nurse has a privilege on patients."""
    return node.post_request("login", {"account": "dismissed", "password": "password"})[0], "patients" in str(node.run_query("SHOW GRANTS FOR nurse"))


a, b, c, server = create_cluster(
    4, "CREATE TABLE patients (id INT PRIMARY KEY)", "CREATE USER dismissed IDENTIFIED BY 'password'", "CREATE USER nurse IDENTIFIED BY 'password'", "GRANT SELECT ON main.patients TO dismissed, nurse"
)
promote_node(b, a)
promote_node(c, b)
author = b if IS_CONTROL else c
author.commit_statements("DROP USER dismissed", "REVOKE SELECT ON main.patients FROM nurse")
sync_nodes(author, server)
assert read_access(server) == (401, False)
a.run_command("members revoke", b.name).check_returncode()
sync_nodes(a, server)
access, conflict_count = read_access(server), server.get_value("SELECT COUNT(*) FROM mesh_conflicts")
report_result(access == (401, False), "(login status, has privilege) = (401, False)", f"{access}, conflict_count={conflict_count}")
