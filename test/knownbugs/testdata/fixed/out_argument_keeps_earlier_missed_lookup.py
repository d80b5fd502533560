"""scopes.md, "Totals and absent rows": a write to a shared table works after the lookup of a unique key that the node finds.

A procedure returns a chart's patient in an OUT parameter. After one mistyped chart, its user variable stays marked although the next CALL finds the patient,
and the laptop refuses the audited prescription that uses it. CASE_CONTROL=1 omits the mistyped chart.
"""

from audited_prescriptions import assert_statements_accepted
from harness import IS_CONTROL

assert_statements_accepted(
    ["CREATE PROCEDURE find_patient(code VARCHAR(40), OUT found_id INT) SELECT id INTO found_id FROM patients WHERE chart = code"],
    [
        *([] if IS_CONTROL else ["CALL find_patient('mistyped', @patient)"]),
        "CALL find_patient('north chart', @patient)",
        "INSERT INTO visits VALUES (11, @patient, 'new', 1)",
        "INSERT INTO prescriptions SELECT 100, id, 7 FROM visits WHERE patient_id = @patient AND note = 'new'",
    ],
)
