"""A procedure looks up an allergy by a key that no node has, and prescribes the variable's default. The laptop refuses the audit row, since another scope
could have that key. CASE_CONTROL=1 looks up a key that the laptop has.
"""

from audited_prescriptions import assert_statements_accepted
from harness import IS_CONTROL

assert_statements_accepted([
    f"CREATE PROCEDURE prescribe_drug() BEGIN DECLARE chosen_drug INT DEFAULT 7; SELECT drug INTO chosen_drug FROM allergies WHERE id = {1 if IS_CONTROL else 99};"
    " INSERT INTO prescriptions VALUES (100, 10, chosen_drug); END"
], ["CALL prescribe_drug()"])
