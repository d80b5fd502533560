"""scopes.md, "Totals and absent rows": a write to a shared table works after a read by the owner key of a row that the node has.

A procedure copies one patient's allergies to a drug into a temporary table, and prescribes if that is empty. The planner reads the index of the drug,
so the complete copy counts as partial, and the audit row is refused. CASE_CONTROL=1 counts the same rows without the copy.
"""

from audited_prescriptions import PRESCRIBE, assert_statements_accepted
from harness import IS_CONTROL

SOURCE: str = "allergies WHERE patient_id = 1 AND drug = 7"
assert_statements_accepted([
    f"CREATE PROCEDURE prescribe_drug() BEGIN DECLARE allergy_count INT; CREATE TEMPORARY TABLE matches SELECT id FROM {SOURCE};"
    f" SELECT COUNT(*) INTO allergy_count FROM {SOURCE if IS_CONTROL else 'matches'}; IF allergy_count = 0 THEN {PRESCRIBE}; END IF; END"
], ["CALL prescribe_drug()"])
