"""After a restore of the only server, `repair --peer` on a scoped laptop commits again "the rows that it shows and whose insert the server lacks"
(docs/operations/repair.md), and `meshdb sync` returns once the server has their photos (docs/concepts/lazy-values.md).

A photo is inserted on the server after its backup, and a scoped laptop prefetches it. The backup is restored, and the laptop is repaired. Its new commit has
the reference but no pin, so it never offers the only copy. `sync` succeeds and status shows nothing under "Only here", but the server cannot read the photo.
In the control the laptop wrote the photo.
"""

import os
import shutil

from harness import IS_CONTROL, report_result
from nodes import Server, join_scoped_node, run_checked, sync_checked
from queries import compute_digest, try_statement

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, portrait LONGBLOB COMMENT 'mesh:merge=lazy')", "CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')"
)
laptop = join_scoped_node("laptop", server, "north")
run_checked(server, "backup", server.directory + "-backup")
photo = os.urandom(100_000)
(laptop if IS_CONTROL else server).run_query(f"INSERT INTO patients VALUES (1, 1, x'{photo.hex()}')")
sync_checked(laptop, server)
run_checked(laptop, "prefetch", "--peer", server.sync_address)
for node in server, laptop:
    node.stop_process()
shutil.rmtree(server.directory)
os.rename(server.directory + "-backup", server.directory)
run_checked(server, "accept-loss")
server.start_process()
print(run_checked(laptop, "repair", "--peer", server.sync_address, "--offline"))
laptop.start_process()
exit_status, _ = laptop.sync_with(server)
query, expected_rows = "SELECT SHA2(portrait, 256) FROM patients", [[compute_digest(photo)]]
if laptop.run_query(query) != expected_rows:
    raise RuntimeError("the repaired laptop does not show the photo")
rows, unconfirmed_count = try_statement(server, query), laptop.get_json("status")["unconfirmed_value_count"]
report_result(rows == expected_rows, "the photo on the server", f"sync exit_status={exit_status}, unconfirmed_value_count={unconfirmed_count}, and on the server {rows}")
