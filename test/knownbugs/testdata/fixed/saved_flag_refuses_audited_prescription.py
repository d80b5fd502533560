"""scopes.md, "Totals and absent rows": a routine's triggers run as usual for each row of a partial cursor.

The loop saves its NOT FOUND flag in a variable and restores it, as around an inner cursor. The laptop refuses a prescription because of its audit row.
CASE_CONTROL=1 resets the flag to a constant.
"""

from audited_prescriptions import assert_statements_accepted
from harness import IS_CONTROL

assert_statements_accepted([
    "CREATE PROCEDURE renew_prescriptions() BEGIN DECLARE is_done, was_done, due_id INT DEFAULT 0;"
    " DECLARE due CURSOR FOR SELECT id FROM visits WHERE dose = 5 UNION ALL SELECT id + 1 FROM visits WHERE dose = 5;"
    " DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = 1; OPEN due; WHILE NOT is_done DO FETCH due INTO due_id; IF NOT is_done THEN SET was_done = is_done;"
    f" INSERT INTO prescriptions VALUES (100 + due_id, 10, 7); SET is_done = {'0' if IS_CONTROL else 'was_done'}; END IF; END WHILE; END"
], ["CALL renew_prescriptions()"])
