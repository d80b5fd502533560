"""A scoped laptop stores its scope's maximum as that of all clinics, although scopes.md says that such a write is refused.

selectsOwner accepts the first column of UNIQUE (year, number) as a unique key. CASE_CONTROL=1 runs the statements on the server.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import count_conflicts, try_statements

server = create_patient_server(
    "CREATE TABLE drugs (id INT PRIMARY KEY, use_count INT)",
    "INSERT INTO drugs VALUES (5, 3)",
    "CALL mesh_set_scope_table('drugs', 'shared')",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, drug_id INT, year INT, number INT, UNIQUE (year, number), "
    "FOREIGN KEY (patient_id) REFERENCES patients (id), FOREIGN KEY (drug_id) REFERENCES drugs (id))",
    "INSERT INTO visits VALUES (10, 1, 5, 2027, 1), (20, 2, 5, 2027, 2), (30, 2, 5, 2027, 3)",
)
laptop = create_north_laptop(server)
try_statements(
    server if IS_CONTROL else laptop,
    "SET @total = (SELECT MAX(number) FROM visits v JOIN patients p ON p.id = v.patient_id WHERE year = 2027)",
    "UPDATE drugs SET use_count = @total WHERE id = 5",
)
sync_checked(laptop, server)
use_count, conflict_count = server.get_value("SELECT use_count FROM drugs"), count_conflicts(server)
report_result(use_count == "3" or conflict_count > 0, "use_count=3 or a conflict", f"use_count={use_count}, conflict_count={conflict_count}")
