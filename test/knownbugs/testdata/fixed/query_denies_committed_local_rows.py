"""The error of POST /query says what was rolled back and what stays committed (api.md).

A request inserts into a node-local table, and its second statement fails. The error says "Nothing was committed", but the row is durable, so a client that repeats the
corrected request stores it twice. The same holds after CALL mesh_branch_delete(name, '--force'). The control uses a replicated table.
"""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE outbox (id INT AUTO_INCREMENT PRIMARY KEY, body VARCHAR(20))")
if not IS_CONTROL:
    node.run_query("CALL mesh_set_local('outbox')")
_, response = node.post_request("query", {"sql": "INSERT INTO outbox (body) VALUES ('reminder'); SELECT missing_column FROM outbox"}, node.token)
message, row_count = response["error"]["message"], int(node.get_value("SELECT COUNT(*) FROM outbox"))
report_result(("Nothing was committed" in message) == (row_count == 0), "an error that agrees with the table", f"row_count={row_count}, message={message!r}")
