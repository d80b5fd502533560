"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

The administrator invites a laptop for south, under a name that a north laptop already has. The command gives no warning, and nobody redeems the invitation.
At its next sync the north laptop gets all of south. The control uses a new name.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node

server = create_clinic_server()
north = join_scoped_node("laptop-7", server, "north")
server.run_command("invite", "--name", "laptop-8" if IS_CONTROL else "laptop-7", "--scope", "south")
north.sync_with(server)
assert_no_south_value(north, "patients", "visits")
