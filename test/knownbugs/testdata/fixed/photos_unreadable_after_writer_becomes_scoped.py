"""A scoped laptop can fetch the values of its rows (docs/concepts/lazy-values.md).

A full laptop writes a photo and syncs it. It then becomes a scoped node as docs/concepts/scoped-sync.md describes: it syncs, is invited again with
--scope, and joins in an empty directory. The server now takes every photo that it wrote as a full node for an unproved reference, and refuses it to all
scoped nodes, for good. The control invites the scoped node under a new name.
"""

from harness import IS_CONTROL, Node, report_result
from nodes import create_dialable_server, join_scoped_node, restart_node, sync_checked
from queries import try_statement

server = create_dialable_server("server")
server.run_query("CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, portrait LONGBLOB COMMENT 'mesh:merge=lazy')")
full_laptop = Node("laptop", server)
full_laptop.run_query("INSERT INTO patients VALUES (1, 1, REPEAT('a', 20000))")
sync_checked(full_laptop, server)
full_laptop.stop_process()
server.commit_statements("CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')")
scoped_laptop = join_scoped_node("other" if IS_CONTROL else "laptop", server, "north", directory_name="scoped")
restart_node(scoped_laptop, "--peer", server.sync_address)
sync_checked(scoped_laptop, server)
rows = try_statement(scoped_laptop, "SELECT LENGTH(portrait) FROM patients")
report_result(rows == [["20000"]], [["20000"]], rows)
