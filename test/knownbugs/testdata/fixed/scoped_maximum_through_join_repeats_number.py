"""A scoped laptop accepts MAX(number) + 1 over all visits if the query also reads the owner key, as a join with patients does. It repeats a number that the server had before the laptop joined.

The control omits the join, and is refused.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict, sync_nodes
from queries import try_statement

server = create_clinic_server("ALTER TABLE visits ADD number INT", "UPDATE visits SET number = patient_id")
laptop = create_north_laptop(server)
join = "" if IS_CONTROL else " JOIN patients p ON p.id = v.patient_id WHERE p.name IS NOT NULL"
try_statement(laptop, f"INSERT INTO visits (id, patient_id, number) SELECT 11, 1, MAX(v.number) + 1 FROM visits v{join}")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT number FROM visits GROUP BY number HAVING COUNT(*) > 1", [])
