"""scopes.md, "Statements on a scoped node": a write that depends on outside rows is refused, also in a procedure.

SELECT ... INTO finds no row, because that is outside the scope. The variable keeps its default, which then replaces the shared value on all nodes.
CASE_CONTROL=1 writes the same lookup as a subquery.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

LOOKUP = "SET found_dose = COALESCE((SELECT dose FROM visits WHERE note = 'SOUTH note'), 0)" if IS_CONTROL else "SELECT dose INTO found_dose FROM visits WHERE note = 'SOUTH note'"
compare_shared_totals(
    f"DECLARE found_dose INT DEFAULT 0; {LOOKUP}; UPDATE totals SET total = found_dose;",
    "CALL mesh_set_scope_table('totals', 'shared_writable')",
)
