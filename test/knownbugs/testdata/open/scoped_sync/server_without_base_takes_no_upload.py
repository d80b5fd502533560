"""A scoped laptop cannot upload to a server that lacks a commit of its last download, if two other servers hold that commit.

In the control that server has the commit.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import Server, run_logged, sync_with_peer

server = create_clinic_server()
second, third = Server("second", server), Server("third", server)
laptop = create_north_laptop(server)
sync_with_peer(server, second, third)
server.run_query("UPDATE visits SET dose = 7")
sync_with_peer(server, second, *[third] * IS_CONTROL, second, laptop)
laptop.run_query("UPDATE visits SET note = 'later'")
run_logged(laptop, "sync", "--peer", third.sync_address)
rows = third.run_query("SELECT note FROM visits WHERE id = 10")
report_result(rows == [["later"]], "[['later']] on the third server", rows)
