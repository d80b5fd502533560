"""A lazy TEXT column can become a BLOB, like any other. A laptop writes another value meanwhile. CASE_CONTROL=1 leaves out the policy."""

import hashlib

from harness import IS_CONTROL, Node, report_result
from nodes import Server, run_checked, sync_checked
from queries import count_conflicts, try_statement

server = Server("server")
server.run_query(f"CREATE TABLE letters (id INT PRIMARY KEY, body LONGTEXT COMMENT '{'' if IS_CONTROL else 'mesh:merge=lazy'}')")
server.run_query("INSERT INTO letters VALUES (1, REPEAT('é', 20000))")
laptop = Node("laptop", server)
laptop.run_query("INSERT INTO letters VALUES (2, REPEAT('ø', 20000))")
try_statement(server, "ALTER TABLE letters MODIFY body LONGBLOB")
sync_checked(laptop, server)
run_checked(server, "gc", "--older-than", "0s")
run_checked(laptop, "prefetch", "--peer", server.sync_address)
expected = [["40000", hashlib.md5(character.encode() * 20000).hexdigest()] for character in "éø"]
actual = [(node.run_query("SELECT CHAR_LENGTH(body), MD5(body) FROM letters ORDER BY id"), count_conflicts(node), node.run_command("verify").returncode) for node in (server, laptop)]
report_result(actual == [(expected, 0, 0)] * 2, f"{expected}, no conflict and exit_status=0 of verify on both nodes", actual)
