"""After a restore of the only server, the repair of a scoped laptop subtracts a `sum` difference that had been reverted.

The server subtracts 5 by mistake and reverts that. The backup and the laptop both show 100. `repair --peer` commits the difference again without its revert,
so every node shows 95, without a conflict. Format 4 leaves 100. The control corrects the mistake by an UPDATE.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict
from nodes import replace_directory, run_checked, run_logged, sync_checked

server = create_clinic_server("CREATE TABLE drugs (id INT PRIMARY KEY, stock INT COMMENT 'mesh:merge=sum')", "INSERT INTO drugs VALUES (1, 100)", "CALL mesh_set_scope_table('drugs', 'shared')")
laptop = create_north_laptop(server)
run_checked(server, "backup", server.directory + "-backup")
mistake = server.commit_statements("UPDATE drugs SET stock = stock - 5")
if IS_CONTROL:
    server.run_query("UPDATE drugs SET stock = stock + 5")
else:
    run_checked(server, "revert", mistake)
sync_checked(laptop, server)
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
laptop.stop_process()
run_logged(laptop, "repair", "--peer", server.sync_address)
assert_rows_or_conflict(server, "SELECT stock FROM drugs", [["100"]])
