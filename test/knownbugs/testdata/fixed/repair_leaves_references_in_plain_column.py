"""Lazy values that `repair` salvages must compare like any value, also if the commit that set their policy is lost (lazy-values.md).

Steps: a laptop sets the policy `lazy` and writes a document. The log record of the policy is damaged. After `repair --peer`, the column holds a
reference without being marked for that. On every node, `=` on it then fails with an internal error, or matches no row once the column has an index.
CASE_CONTROL=1 leaves out the damage; the index is then refused.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, print_line, report_result
from nodes import Server, run_checked, run_logged
from queries import try_statement

server = Server("server")
server.run_query("CREATE TABLE letters (id INT PRIMARY KEY, body LONGTEXT COLLATE utf8mb4_0900_bin)")
laptop = Node("laptop", server)
laptop.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", "CALL mesh_set_policy('letters', 'body', 'lazy')", "SET mesh_message = ''", "INSERT INTO letters VALUES (1, REPEAT('x', 20000))")
laptop.stop_process(signal.SIGKILL)
if not IS_CONTROL:
    zero_log_record(laptop, b"DAMAGED-RECORD")
run_logged(laptop, "repair", "--peer", server.sync_address)
run_checked(laptop, "sync", "--peer", server.sync_address)

QUERY = "SELECT COUNT(*) FROM letters WHERE body = REPEAT('x', 20000)"
actual = [try_statement(server, QUERY)]
print_line("CREATE INDEX:", try_statement(server, "CREATE INDEX body_prefix ON letters (body(10))"))
actual.append(try_statement(server, QUERY))
report_result(actual == [[["1"]]] * 2, "1 without and with an index", actual)
