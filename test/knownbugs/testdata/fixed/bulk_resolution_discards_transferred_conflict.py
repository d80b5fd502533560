"""In a bulk resolution, a conflict "that arose after the listing is refused, until a page or a dry run counts it" (docs/concepts/conflicts.md).

A scoped laptop lists its one conflict. A sync then brings a transferred patient whose visit has an older conflict. `resolve --all keep` discards that
conflict's hidden dose too, which no node has listed. In the control the second conflict arises after the transfer.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, Node, report_result
from nodes import join_scoped_node, run_checked, sync_with_peer
from queries import list_conflicts

server = create_clinic_server()
north, other = join_scoped_node("north", server, "north"), Node("other", server)


def create_conflict(visit_id: int) -> None:
    server.run_query(f"UPDATE visits SET dose = 111 WHERE id = {visit_id}")
    other.run_query(f"UPDATE visits SET dose = 222 WHERE id = {visit_id}")
    sync_with_peer(server, other, north)


if not IS_CONTROL:
    create_conflict(20)
create_conflict(10)
assert "1 open conflict" in run_checked(north, "conflicts")
server.run_query("UPDATE patients SET clinic = 1 WHERE id = 2")
sync_with_peer(server, north)
if IS_CONTROL:
    create_conflict(20)
north.run_command("resolve", "--all", "keep")
sync_with_peer(server, north)
conflicts = list_conflicts(server)
report_result(["update", "visits", "[20]"] in conflicts, "the unlisted conflict of visit 20 is open", f"conflicts={conflicts}")
