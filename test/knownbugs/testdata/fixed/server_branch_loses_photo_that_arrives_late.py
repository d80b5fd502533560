"""A server fetches a lazy value that only its own branch shows.

A photo's row reaches the server through a colleague's laptop, without the bytes. The server branches, overwrites the photo, collects and restarts.
When the writer syncs, the server must take the photo.
CASE_CONTROL=1 omits the collection.
"""

import hashlib

from api import get_status
from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import Server, join_scoped_node, restart_node, run_checked, sync_checked
from queries import try_statement

server = create_clinic_server("CREATE TABLE photos (id INT PRIMARY KEY, patient_id INT, image LONGBLOB COMMENT 'mesh:merge=lazy', FOREIGN KEY (patient_id) REFERENCES patients (id))")
other_server = Server("other", server)
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
laptop.run_query("INSERT INTO photos VALUES (1, 1, REPEAT('x', 50000))")
sync_checked(laptop, colleague)
sync_checked(colleague, server)
server.run_query("CALL mesh_branch('study')")
server.run_query("UPDATE photos SET image = 'replaced'")
sync_checked(other_server, server)
if not IS_CONTROL:
    run_checked(server, "gc", "--older-than", "0s")
restart_node(server)
sync_checked(laptop, server)
digests, expected = try_statement(server, "SELECT MD5(image) FROM `main@study`.photos"), [[hashlib.md5(b"x" * 50000).hexdigest()]]
unconfirmed_count = get_status(laptop)["unconfirmed_value_count"]
report_result(digests == expected, f"{expected} on the server's branch", f"{digests}, unconfirmed_value_count={unconfirmed_count} on the writer")
