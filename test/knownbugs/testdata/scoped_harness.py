"""Servers and scoped nodes for the Python cases."""

import os

from harness import NODES, ROOT_DIRECTORY, Node

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
SCOPE_STATEMENTS = ("CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('east', '[1]')", "CALL mesh_set_scope('west', '[2]')")


class InvitedNode(Node):
    """A node whose invitation has invite_flags, such as --scope or --admin."""

    def __init__(self, name: str, inviter: Node, *invite_flags: str, directory_name: str | None = None) -> None:
        self.name, self.flags, self.rss_limit_mb, self.process = name, [], 5000, None
        self.directory = os.path.join(ROOT_DIRECTORY, directory_name or name)
        self.peak_rss_mb, self.exceeded_rss_limit = 0, False
        NODES.append(self)
        invitation = inviter.run_command("invite", "--name", name, *invite_flags).stdout.strip()
        result = self.run_command("join", "--invite", invitation, "--peer", inviter.sync_address)
        if result.returncode:
            raise RuntimeError(f"creating node {name} failed: {result.stderr}")
        self.start_process()
