"""A procedure copies one patient's allergies through a join whose plan uses the index of drug, and then counts them. The copy is complete, but the laptop
refuses the audit row. CASE_CONTROL=1 names the patient in the column of allergies.
"""

from audited_prescriptions import PRESCRIBE, assert_statements_accepted
from harness import IS_CONTROL

SOURCE: str = "allergies a WHERE a.patient_id = 1" if IS_CONTROL else "allergies a JOIN patients p ON p.id = a.patient_id WHERE p.id = 1"
assert_statements_accepted([
    f"CREATE PROCEDURE prescribe_drug() BEGIN DECLARE allergy_count INT; CREATE TEMPORARY TABLE matches SELECT a.id FROM {SOURCE} AND a.drug = 7;"
    f" SELECT COUNT(*) INTO allergy_count FROM matches; IF allergy_count = 0 THEN {PRESCRIBE}; END IF; END"
], ["CALL prescribe_drug()"])
