"""A lazy value that only a laptop holds must reach the server, or be reported as held only there (lazy-values.md, repair.md).

Steps: after a backup, the only server inserts a patient with a photo. A scoped laptop downloads the row and prefetches the photo. The
server is restored, and `repair --peer` on the laptop commits the row again, as documented. The photo stays an unpinned entry of the
laptop's cache: `sync` succeeds without sending it, `status` says that nothing is only there, and the server cannot read it.
CASE_CONTROL=1 lets the laptop write the photo, which is then uploaded again.
"""

import os
import shutil

from harness import IS_CONTROL, report_result
from nodes import Server, join_node, run_checked, run_logged
from queries import try_statement

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, photo LONGBLOB)",
    "CALL mesh_set_policy('patients', 'photo', 'lazy')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
laptop = join_node("laptop", server, "--scope", "north")
backup_directory = server.directory + "-backup"
run_checked(server, "backup", backup_directory)
run_checked(laptop if IS_CONTROL else server, "sql", "INSERT INTO patients VALUES (1, 1, REPEAT('p', 20000))")
run_checked(laptop, "sync", "--peer", server.sync_address)
run_checked(laptop, "prefetch", "--peer", server.sync_address)

server.stop_process()
shutil.rmtree(server.directory)
os.rename(backup_directory, server.directory)
run_checked(server, "accept-loss")
server.start_process()
run_logged(laptop, "repair", "--peer", server.sync_address)
run_checked(laptop, "sync", "--peer", server.sync_address)
if "20000" not in run_checked(laptop, "sql", "SELECT LENGTH(photo) FROM patients"):
    raise RuntimeError("the laptop does not hold the photo")
unconfirmed_value_count = run_checked(laptop, "status", "--json").replace(" ", "").count('"unconfirmed_value_count":1')
lengths = try_statement(server, "SELECT LENGTH(photo) FROM patients")
report_result(
    lengths == [["20000"]] or unconfirmed_value_count > 0,
    "the photo on the server, or unconfirmed_value_count=1 on the laptop",
    f"{str(lengths)[:150]}, unconfirmed_value_count={unconfirmed_value_count}",
)
