#!/usr/bin/env python3
"""An ALTER USER that the revocation of its administrator voids still closes the conflict between two other passwords.

With CASE_CONTROL=1, the revoked administrator runs a GRANT instead.
"""

import os

from harness import Node, create_cluster, report_result, sync_nodes


def create_administrator(name: str, inviter: Node, *flags: str) -> Node:
    node = Node(name, inviter, flags)
    node.stop_process()
    invitation = inviter.run_command("invite", "--name", name, "--admin").stdout.strip()
    node.run_command("join", "--invite", invitation, "--peer", inviter.sync_address).check_returncode()
    node.start_process()
    return node


def can_log_in(node: Node, password: str) -> bool:
    return node.post_request("login", {"account": "nurse", "password": password})[0] == 200


north, laptop = create_cluster(2, "CREATE USER nurse")
south, retired = (create_administrator(name, north) for name in ("south", "retired"))
north.run_query("ALTER USER nurse IDENTIFIED BY 'north'")
south.run_query("ALTER USER nurse IDENTIFIED BY 'south'")
sync_nodes(north, south, retired, laptop)
north.run_command("members revoke", "retired").check_returncode()
retired.run_query("GRANT SELECT ON main.* TO nurse" if os.environ.get("CASE_CONTROL") else "ALTER USER nurse IDENTIFIED BY 'voided'")
sync_nodes(retired, laptop)
sync_nodes(laptop, north)
passwords = [password for password in ("north", "south", "voided") if can_log_in(north, password)]
conflict_count = int(north.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(conflict_count == 1, "conflict_count=1", f"{conflict_count=}, {passwords=}")
