"""The nodes of a scope get the password hashes of its listed accounts, and those can log in there (docs/concepts/scoped-sync.md).

An account is removed from the scope's list, and the laptop syncs by link. The account is listed again, and the laptop applies a bundle with that commit.
The account still cannot log in. In the control the laptop syncs by link twice after the removal.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, send_bundle, sync_with_peer

server = create_clinic_server(
    "CREATE USER nurse IDENTIFIED BY 'nurse-password'",
    "GRANT SELECT ON main.* TO nurse",
    "CREATE USER clerk IDENTIFIED BY 'clerk-password'",
    """CALL mesh_set_scope_accounts('north', '["clerk", "nurse"]')""",
)
north = join_scoped_node("north", server, "north")
credentials = {"account": "nurse", "password": "nurse-password"}
assert north.post_request("login", credentials)[0] == 200
server.run_query("""CALL mesh_set_scope_accounts('north', '["clerk"]')""")
sync_with_peer(server, *[north] * (2 if IS_CONTROL else 1))
server.run_query("""CALL mesh_set_scope_accounts('north', '["clerk", "nurse"]')""")
assert send_bundle(server, north).returncode == 0
status = north.post_request("login", credentials)[0]
report_result(status == 200, "login status=200", f"status={status}")
