"""A procedure copies the allergies of a visit's patient to a temporary table, and prescribes if that is empty. The copy is complete, but the laptop
refuses the audit row. The control names the patient by a constant.
"""

from audited_prescriptions import PRESCRIBE, assert_statements_accepted
from harness import IS_CONTROL

PATIENT: str = "1" if IS_CONTROL else "(SELECT patient_id FROM visits WHERE id = 10)"
assert_statements_accepted([
    f"CREATE PROCEDURE prescribe_drug() BEGIN DECLARE allergy_count INT; CREATE TEMPORARY TABLE matches SELECT id FROM allergies WHERE patient_id = {PATIENT} AND drug = 7;"
    f" SELECT COUNT(*) INTO allergy_count FROM matches; IF allergy_count = 0 THEN {PRESCRIBE}; END IF; END"
], ["CALL prescribe_drug()"])
