"""scopes.md, "Totals and absent rows": each copied row is valid, and a routine's triggers run as usual for it.

A procedure copies due visits to a temporary table, and prescribes for each WHILE EXISTS a row of it. The laptop refuses the first prescription because
of its audit row. CASE_CONTROL=1 writes the same prescriptions with INSERT ... SELECT from the copy.
"""

from audited_prescriptions import assert_statements_accepted
from harness import IS_CONTROL

LOOP: str = (
    "WHILE EXISTS (SELECT 1 FROM due) DO SELECT id INTO due_id FROM due LIMIT 1; INSERT INTO prescriptions VALUES (100 + due_id, due_id, 7);"
    " DELETE FROM due WHERE id = due_id; END WHILE"
)
assert_statements_accepted([
    "CREATE PROCEDURE renew_prescriptions() BEGIN DECLARE due_id INT; CREATE TEMPORARY TABLE due SELECT id FROM visits WHERE dose = 5;"
    f" {'INSERT INTO prescriptions SELECT 100 + id, id, 7 FROM due' if IS_CONTROL else LOOP}; END"
], ["CALL renew_prescriptions()"])
