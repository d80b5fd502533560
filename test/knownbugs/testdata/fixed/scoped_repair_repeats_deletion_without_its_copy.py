"""After a restore of the only server, the repair of a scoped laptop repeats half of another node's transaction, and so deletes a row that the backup had.

The lost transaction copied a visit to the full_only table `archive` and deleted it. The laptop has only the deletion, which `repair --peer` commits again.
The visit is then in neither table on any node, and no conflict holds it. Format 4 keeps the visit. The control loses no such transaction.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict
from nodes import replace_directory, run_checked, run_logged, sync_checked

server = create_clinic_server("CREATE TABLE archive (id INT PRIMARY KEY, note VARCHAR(40))")
laptop = create_north_laptop(server)
run_checked(server, "backup", server.directory + "-backup")
server.run_query("UPDATE patients SET name = 'new name' WHERE id = 1")
if not IS_CONTROL:
    server.commit_statements("BEGIN", "INSERT INTO archive SELECT id, note FROM visits WHERE id = 10", "DELETE FROM visits WHERE id = 10", "COMMIT")
sync_checked(laptop, server)
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
laptop.stop_process()
run_logged(laptop, "repair", "--peer", server.sync_address)
assert_rows_or_conflict(server, "SELECT note FROM visits WHERE id = 10 UNION SELECT note FROM archive", [["north note"]])
