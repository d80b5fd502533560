"""One node creates a trigger, while another renames its table and creates a new one with that name. The trigger fires on the new table, without a conflict.

The control creates no new table.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

server, laptop = create_cluster(2, "CREATE TABLE doses (id INT PRIMARY KEY, amount INT)")
laptop.run_query("CREATE TRIGGER convert_dose BEFORE INSERT ON doses FOR EACH ROW SET NEW.amount = NEW.amount * 1000")
server.run_query("RENAME TABLE doses TO old_doses")
if not IS_CONTROL:
    server.run_query("CREATE TABLE doses LIKE old_doses")
sync_nodes(server, laptop)
report_result(len(list_conflicts(server)) == 1, "a conflict of the trigger", list_conflicts(server))
