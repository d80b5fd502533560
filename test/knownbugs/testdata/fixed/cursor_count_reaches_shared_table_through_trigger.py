"""scopes.md, "Totals and absent rows": a write to a shared table that depends on outside rows is refused, also in a procedure.

A procedure counts visits with a cursor and stores the count in a patient's row, whose trigger copies it to a shared table. The laptop's count of 1 must not reach the server, which has 2 visits.
CASE_CONTROL=1 counts with SELECT COUNT(*) INTO.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import try_statement

CURSOR_LOOP: str = "OPEN visit_cursor; scan: LOOP FETCH visit_cursor INTO visit_id; IF is_done THEN LEAVE scan; END IF; SET row_count = row_count + 1; END LOOP; CLOSE visit_cursor;"
server = create_clinic_server(
    "CREATE TABLE totals (id INT PRIMARY KEY, visit_count INT)",
    "INSERT INTO totals VALUES (1, 2)",
    "CALL mesh_set_scope_table('totals', 'shared')",
    "ALTER TABLE patients ADD visit_count INT",
    "CREATE TRIGGER copy_count AFTER UPDATE ON patients FOR EACH ROW UPDATE totals SET visit_count = NEW.visit_count",
    "CREATE PROCEDURE count_visits() BEGIN DECLARE is_done, visit_id, row_count INT DEFAULT 0; DECLARE visit_cursor CURSOR FOR SELECT id FROM visits;"
    f" DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = 1; {'SELECT COUNT(*) INTO row_count FROM visits;' if IS_CONTROL else CURSOR_LOOP} UPDATE patients SET visit_count = row_count; END",
)
laptop = create_north_laptop(server)
try_statement(laptop, "CALL count_visits()")
sync_checked(laptop, server)
visit_count: str = server.get_value("SELECT visit_count FROM totals")
report_result(visit_count == "2", "visit_count=2", f"{visit_count=}")
