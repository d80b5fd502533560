"""A copy that is made "in one transaction that also runs SELECT mesh_change_cursor()" must equal the node's tables after the feed (docs/concepts/past-and-changes.md).

The session has the level READ COMMITTED, which is Django's default. It reads the table, another session updates a row, and it then takes the cursor.
The cursor is that of the last statement's snapshot, so the update is in neither the copy nor the feed. A refusal of the call is correct too.
The control uses REPEATABLE READ.
"""

from api import apply_feed
from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

(node,) = create_cluster(1, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 5)")
consumer = node.open_connection()
consumer.run_query(f"SET SESSION TRANSACTION ISOLATION LEVEL {'REPEATABLE READ' if IS_CONTROL else 'READ COMMITTED'}")
consumer.run_query("BEGIN")
copy = {("prescriptions", int(row_id)): {"id": int(row_id), "dose": int(dose)} for row_id, dose in consumer.run_query("SELECT * FROM prescriptions")}
node.run_query("UPDATE prescriptions SET dose = 10")
result = try_statement(consumer, "SELECT mesh_change_cursor()")
expected = "dose=10 in the copy, a refused cursor or status 410"
if isinstance(result, SqlError):
    report_result(True, expected, result)
consumer.run_query("COMMIT")
cursor = apply_feed(node, result[0][0], copy)
dose = copy["prescriptions", 1]["dose"]
report_result(cursor is None or dose == 10, expected, "status 410" if cursor is None else f"dose={dose} and status 200")
