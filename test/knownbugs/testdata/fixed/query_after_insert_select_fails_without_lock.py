"""A plain query fails with error 1213 after INSERT ... SELECT, if another session has changed the source. The transaction never waited for or requested a lock.

The same transaction commits if it starts with any plain query of a table.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from queries import try_statement

node = Node("a")
node.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY)", "INSERT INTO visits VALUES (1)", "CREATE TABLE archive (id INT PRIMARY KEY)")
client = node.open_connection()
client.run_query("BEGIN")
if IS_CONTROL:
    client.run_query("SELECT COUNT(*) FROM archive")
client.run_query("INSERT INTO archive SELECT id FROM visits")
node.run_query("INSERT INTO visits VALUES (2)")
result = try_statement(client, "SELECT COUNT(*) FROM visits")
report_result(not isinstance(result, SqlError), "a count", result)
