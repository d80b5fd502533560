"""scopes.md, "Totals and absent rows": a routine's triggers run as usual for each row of a partial cursor.

The loop's condition also limits a counter to 100. The laptop refuses the prescription because of its audit row, although the limit is not reached.
CASE_CONTROL=1 omits the limit.
"""

from audited_prescriptions import assert_statements_accepted
from harness import IS_CONTROL

assert_statements_accepted([
    "CREATE PROCEDURE renew_prescriptions() BEGIN DECLARE is_done, due_id, row_count INT DEFAULT 0;"
    " DECLARE due CURSOR FOR SELECT id FROM visits WHERE dose = 5 UNION ALL SELECT id + 1 FROM visits WHERE dose = 5;"
    " DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = 1; OPEN due; FETCH due INTO due_id;"
    f" WHILE NOT is_done {'' if IS_CONTROL else 'AND row_count < 100'} DO INSERT INTO prescriptions VALUES (100 + due_id, 10, 7);"
    " SET row_count = row_count + 1; FETCH due INTO due_id; END WHILE; END"
], ["CALL renew_prescriptions()"])
