"""A restored node answers no SQL without its acknowledged rows while a server that holds them has not been asked (sync.md, Lost commits).

Steps: a laptop receives the first of a clinic's two rows, and another server both. The clinic is restored from a backup, and from a copy of its
directory, and syncs with the laptop while that server is out of reach. CASE_CONTROL=1 gives the laptop both rows.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import Server, attach_node, copy_node, run_checked, start_without_sql, sync_checked, wait_until
from queries import try_statement

clinic = Server("clinic")
clinic.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
hub, laptop = Server("hub", clinic), Node("laptop", clinic)
sync_checked(hub, clinic)
backup = attach_node("clinic", "backup", Server)
run_checked(clinic, "backup", backup.directory)
clinic.stop_process()
copy = copy_node(clinic, "copy")
clinic.start_process()
clinic.run_query("INSERT INTO visits VALUES (1)")
sync_checked(laptop, clinic)
clinic.run_query("INSERT INTO visits VALUES (2)")
sync_checked(laptop if IS_CONTROL else hub, clinic)
clinic.stop_process()

all_rows, results = [["1"], ["2"]], []
for restored in backup, copy:
    start_without_sql(restored)
    sync_checked(restored, laptop)
    wait_until(lambda: not isinstance(try_statement(restored, "SELECT * FROM visits"), SqlError), timeout=1)
    results.append(try_statement(restored, "SELECT * FROM visits"))
    sync_checked(restored, hub)
    if not wait_until(lambda: try_statement(restored, "SELECT * FROM visits") == all_rows, timeout=60):
        report_result(False, f"{all_rows} after a sync with the server", try_statement(restored, "SELECT * FROM visits"))
    restored.stop_process()
report_result(all(isinstance(result, SqlError) or result == all_rows for result in results), f"a refusal or {all_rows}", results)
