"""scopes.md, "Totals and absent rows": a write to a shared table works after a read by the owner key of a row that the node has.

A trigger looks for an allergy of the visit's patient with SELECT ... INTO, and finds none. The laptop refuses the prescription because of its audit row.
CASE_CONTROL=1 reads the patient's key into a variable first.
"""

from audited_prescriptions import PRESCRIBE, assert_statements_accepted
from harness import IS_CONTROL

PATIENT: str = "(SELECT patient_id FROM visits WHERE id = NEW.visit_id)"
assert_statements_accepted([
    f"CREATE TRIGGER check_allergy BEFORE INSERT ON prescriptions FOR EACH ROW BEGIN DECLARE allergy_id INT; DECLARE owner_id INT DEFAULT {PATIENT};"
    f" SELECT id INTO allergy_id FROM allergies WHERE patient_id = {'owner_id' if IS_CONTROL else PATIENT} AND drug = NEW.drug LIMIT 1;"
    " IF allergy_id IS NOT NULL THEN SIGNAL SQLSTATE '45000'; END IF; END"
], [PRESCRIBE])
