"""AS OF a time "that the node's clock may have passed twice because it was set back" must be an error (docs/concepts/past-and-changes.md).

The dose is 5 at time T, which is after the node's last write, and AS OF T returns 5. The clock is set back by 8 seconds, to before that write, and the dose
becomes 10. The node has recorded that step. Once its clock passes T again, AS OF T returns 10 without an error. The control does not set the clock back.
"""

import time

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from nodes import restart_node
from queries import try_statement

(node,) = create_cluster(1, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 5)")
time.sleep(0.5)
query = f"SELECT dose FROM prescriptions AS OF '{node.get_value('SELECT UTC_TIMESTAMP(6)')}'"
first_result, start = node.run_query(query), time.monotonic()
restart_node(node, "--clock-offset", "0s" if IS_CONTROL else "-8s")
node.run_query("UPDATE prescriptions SET dose = 10")
time.sleep(max(0, start + 9 - time.monotonic()))
second_result = try_statement(node, query)
report_result(isinstance(second_result, SqlError) or second_result == first_result, f"{first_result} again, or an error, for {query}", second_result)
