"""A scoped laptop can fetch the values of its rows, and a restored server regains what it lost (docs/concepts/lazy-values.md).

A server has a photo, and is backed up. A scoped laptop copies the photo to a second row, and syncs. The backup is restored, and regains that commit from
a full laptop. It has the photo's bytes, but has lost the record that the scoped laptop supplied them, and a confirmed pin is offered without a proof.
Another laptop of the scope can therefore never read the second row, although the writer has synced again. The control does not restore the backup.
"""

import os
import shutil

from harness import IS_CONTROL, Node, report_result
from nodes import Server, join_scoped_node, restart_node, run_checked, sync_checked
from queries import try_statement

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, portrait LONGBLOB COMMENT 'mesh:merge=lazy')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
    "INSERT INTO patients VALUES (1, 1, REPEAT('a', 20000))",
)
writer, reader, full_laptop = join_scoped_node("writer", server, "north"), join_scoped_node("reader", server, "north"), Node("full", server)
run_checked(server, "backup", server.directory + "-backup")
writer.run_query("INSERT INTO patients VALUES (2, 1, REPEAT('a', 20000))")
for node in writer, full_laptop:
    sync_checked(node, server)
if not IS_CONTROL:
    server.stop_process()
    shutil.rmtree(server.directory)
    os.rename(server.directory + "-backup", server.directory)
    server.start_process("--peer", full_laptop.sync_address)
restart_node(writer, "--peer", server.sync_address)
restart_node(reader, "--peer", server.sync_address)
for node in writer, reader:
    sync_checked(node, server)
rows = try_statement(reader, "SELECT LENGTH(portrait) FROM patients WHERE id = 2")
report_result(rows == [["20000"]], [["20000"]], rows)
