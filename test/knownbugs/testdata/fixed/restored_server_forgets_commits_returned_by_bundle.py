"""The only server is restored, exchanges bundles with both full laptops, and refuses SQL however often that is repeated.

sync.md: it needs every full member, "and every scoped one too unless a peer has returned commits". The first laptop's bundle returns the
lost commit, but only the last event's HasReturnedCommits counts. CASE_CONTROL=1 applies the bundle with the commit last.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import Server, attach_node, join_scoped_node, run_checked, send_bundle, start_without_sql, sync_checked, sync_with_peer, wait_until
from queries import try_statement

server = Server("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)", "CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')")
current, stale, scoped = Node("current", server), Node("stale", server), join_scoped_node("scoped", server, "north")
sync_with_peer(server, current, stale, scoped, current, stale)
scoped.stop_process()
restored = attach_node("server", "restored", Server)
run_checked(server, "backup", restored.directory)
server.run_query("INSERT INTO patients VALUES (1, 1)")
sync_checked(current, server)
server.stop_process()

start_without_sql(restored)
laptops: list[Node] = [stale, current] if IS_CONTROL else [current, stale]
for laptop in laptops * 2:
    send_bundle(restored, laptop).check_returncode()
    send_bundle(laptop, restored).check_returncode()
wait_until(lambda: restored.run_command("sql", "SELECT 1").returncode == 0, timeout=60)
rows: list[list[str]] | SqlError = try_statement(restored, "SELECT id FROM patients")
report_result(rows == [["1"]], [["1"]], rows)
