"""After one write under a slow clock, `AS OF` a collected time returns later rows instead of an error.

A dose is 1 at time T, and then 2. Background collection removes that history. The node starts once with its clock a year behind and sets the dose to 3,
and then runs with the right time. `AS OF T` returns 3. CASE_CONTROL=1 leaves the clock right, and the query is refused.
"""

import time
from collections.abc import Callable

from harness import IS_CONTROL, Node, SqlError, report_result, sync_nodes


def restart_node(node: Node, *flags: str) -> None:
    node.stop_process()
    node.start_process(*flags)


def try_query(node: Node, statement: str) -> object:
    """Return the result of statement, or its SqlError."""
    try:
        return node.run_query(statement)
    except SqlError as error:
        return error


def wait_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


server = Node("server")
server.commit_statements("CREATE TABLE doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO doses VALUES (1, 1)")
peer = Node("peer", server)
query = f"SELECT dose FROM doses AS OF '{server.get_value('SELECT UTC_TIMESTAMP(6)')}'"
assert server.run_query(query) == [["1"]]
server.run_query("UPDATE doses SET dose = 2")
sync_nodes(peer, server)
restart_node(server, "--retention", "1s")
assert wait_until(lambda: isinstance(try_query(server, query), SqlError), 20), "background collection removed no history"
restart_node(server, "--clock-offset", "0s" if IS_CONTROL else "-365d")
server.run_query("UPDATE doses SET dose = 3")
restart_node(server)
server.run_query("UPDATE doses SET dose = 4")
actual = try_query(server, query)
report_result(isinstance(actual, SqlError) or actual == [["1"]], f"an error or [['1']] for {query}", actual)
