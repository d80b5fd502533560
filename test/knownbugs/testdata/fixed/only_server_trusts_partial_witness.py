"""A restored node answers no SQL without its acknowledged rows.

Steps: one laptop receives the first of the only server's two rows, and another both. The server is restored from a backup, and syncs with the first
laptop while the second is away. CASE_CONTROL=1 gives the first laptop both rows.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import Server, replace_directory, run_checked, sync_checked, wait_until
from queries import try_statement

clinic = Server("clinic")
clinic.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
present, absent = Node("present", clinic), Node("absent", clinic)
run_checked(clinic, "backup", clinic.directory + "-backup")
clinic.run_query("INSERT INTO visits VALUES (1)")
sync_checked(present, clinic)
clinic.run_query("INSERT INTO visits VALUES (2)")
sync_checked(present if IS_CONTROL else absent, clinic)
replace_directory(clinic, clinic.directory + "-backup")
sync_checked(clinic, present)
wait_until(lambda: not isinstance(try_statement(clinic, "SELECT * FROM visits"), SqlError), timeout=3)
early_rows = try_statement(clinic, "SELECT * FROM visits")
sync_checked(clinic, absent)
wait_until(lambda: not isinstance(try_statement(clinic, "SELECT * FROM visits"), SqlError))
rows, expected = try_statement(clinic, "SELECT * FROM visits"), [["1"], ["2"]]
report_result(rows == expected and (isinstance(early_rows, SqlError) or early_rows == expected), "a refusal or both rows, and then both rows", (early_rows, rows))
