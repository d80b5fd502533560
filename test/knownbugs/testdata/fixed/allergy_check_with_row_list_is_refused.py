"""scopes.md, "Totals and absent rows": a write works if it reads a table by the owner key of a row that the node has.

The check names only the laptop's own patient. Its plan is an index union whose parts use the index of drug, and the laptop refused it.
CASE_CONTROL=1 writes the equivalent condition with AND.
"""

from audited_prescriptions import assert_statements_accepted
from harness import IS_CONTROL

condition = "patient_id = 1 AND drug IN (7, 8)" if IS_CONTROL else "(patient_id, drug) IN ((1, 7), (1, 8))"
assert_statements_accepted([], [f"INSERT INTO prescriptions SELECT 100, 10, 7 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM allergies WHERE {condition})"])
