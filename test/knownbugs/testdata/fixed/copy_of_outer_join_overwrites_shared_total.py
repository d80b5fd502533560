"""scopes.md, "Totals and absent rows": a temporary copy counts like its source for a write to a shared table.

An outer join copies every patient, although its ON clause names one. The laptop's count of 1 replaces the server's 2. CASE_CONTROL=1 names no patient.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

CONDITION: str = "v.patient_id = p.id" if IS_CONTROL else "v.patient_id = 1 AND p.id = 1"
compare_shared_totals(
    f"CREATE TEMPORARY TABLE copied SELECT p.id FROM patients p LEFT JOIN visits v ON {CONDITION}; UPDATE totals SET total = (SELECT COUNT(*) FROM copied);"
)
