"""A resolution is refused if the conflict has gained a version since it was listed (docs/concepts/conflicts.md).

A laptop lists a `delete` conflict of a transferred patient's visit, and sees only its own edit. The patient returns, and a sync brings another node's edit.
`keep` with the listed ID then discards that edit, which no node has listed. In the control, the laptop had no later commit of that node at the listing.
"""

from clinics import create_clinic_server, read_all_text
from harness import IS_CONTROL, Node, report_result
from nodes import join_scoped_node, run_checked, sync_with_peer

server = create_clinic_server()
north, other = join_scoped_node("north", server, "north"), Node("other", server)
north.run_query("UPDATE visits SET dose = 1 WHERE id = 10")
other.commit_statements("UPDATE patients SET clinic = 2 WHERE id = 1", "UPDATE visits SET note = 'unlisted note' WHERE id = 10")
if not IS_CONTROL:
    other.run_query("INSERT INTO patients VALUES (3, 1, 'unrelated', NULL)")
server.run_query("DELETE FROM visits WHERE id = 10")
sync_with_peer(server, other, north)
listing = run_checked(north, "conflicts")
assert "unlisted note" not in listing
server.run_query("UPDATE patients SET clinic = 1 WHERE id = 1")
sync_with_peer(server, north)
result = north.run_command("resolve", listing.split()[0], "keep")
sync_with_peer(server, north)
is_kept = "unlisted note" in read_all_text(server, "visits")
report_result(is_kept, "'unlisted note' in a conflict", f"is_kept={is_kept}, resolve exit_status={result.returncode}")
