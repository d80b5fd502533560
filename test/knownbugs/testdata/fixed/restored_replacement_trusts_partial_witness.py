"""A server that once replaced another under its name is restored, and answers without an acknowledged row after a sync with a laptop.

The laptop holds the first of the replacement's own two rows, and the other server, which is out of reach, holds both.
CASE_CONTROL=1 gives the replacement another name.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import Server, attach_node, copy_node, run_checked, start_without_sql, sync_checked, wait_until
from queries import try_statement

hub = Server("hub")
hub.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
Server("clinic", hub).stop_process()
run_checked(hub, "members revoke", "clinic")
clinic = attach_node("other" if IS_CONTROL else "clinic", "replacement", Server)
run_checked(clinic, "join", "--invite", run_checked(hub, "invite", "--name", clinic.name).strip(), "--peer", hub.sync_address)
clinic.start_process()
laptop = Node("laptop", hub)
sync_checked(clinic, hub)
backup = attach_node(clinic.name, "backup", Server)
run_checked(clinic, "backup", backup.directory)
clinic.stop_process()
copy = copy_node(clinic, "copy")
clinic.start_process()
clinic.run_query("INSERT INTO visits VALUES (1)")
sync_checked(laptop, clinic)
clinic.run_query("INSERT INTO visits VALUES (2)")
sync_checked(hub, clinic)
clinic.stop_process()

all_rows, results = [["1"], ["2"]], []
for restored in backup, copy:
    start_without_sql(restored)
    sync_checked(restored, laptop)
    wait_until(lambda: not isinstance(try_statement(restored, "SELECT * FROM visits"), SqlError), timeout=3)
    results.append(try_statement(restored, "SELECT * FROM visits"))
    restored.stop_process()
report_result(all(isinstance(result, SqlError) or result == all_rows for result in results), f"a refusal or {all_rows} from the backup and the copy", results)
