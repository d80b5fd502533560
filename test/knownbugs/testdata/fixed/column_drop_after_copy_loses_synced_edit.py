"""An acknowledged edit is never lost, and an overlap is a visible conflict.

A migration replaces a column by ADD, UPDATE and DROP. A laptop's older edit of the old column arrives between the UPDATE and the DROP. The drop counts it
as seen, so it is in no table and no conflict. The control syncs only after the drop.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes
from queries import try_statement

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 5)")
server.set_drop_cutoff()
laptop.run_query("UPDATE prescriptions SET dose = 10")
server.commit_statements("ALTER TABLE prescriptions ADD dose_mg INT", "UPDATE prescriptions SET dose_mg = dose")
if not IS_CONTROL:
    sync_nodes(server, laptop)
if isinstance(result := try_statement(server, "ALTER TABLE prescriptions DROP dose"), SqlError):
    report_result(True, "a refusal, dose_mg=10 or a conflict", result)
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT dose_mg FROM prescriptions", [["10"]])
