"""A name with the letter U+0130 means a table or column to the planner and nothing to the privilege check, which then requires nothing.

SQL privileges decide which tables an account reads and writes.
Steps: an account with only SELECT deletes all patients with DELETE i FROM patients AS <U+0130>. An account with only UPDATE reads diagnosis by
spelling its first i as U+0130. An account of a view without that column reads it in ON DUPLICATE KEY UPDATE. The control uses the ASCII letter I.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

letter = "I" if IS_CONTROL else "\u0130"
(a,) = create_cluster(
    1, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, diagnosis TEXT)", "INSERT INTO patients VALUES (1, 'first', 'hepatitis')", "CREATE VIEW patient_names AS SELECT id, name FROM patients"
)
create_account(a, "reader", "SELECT ON main.patients")
create_account(a, "writer", "UPDATE ON main.patients")
create_account(a, "clerk", "SELECT, INSERT, UPDATE ON main.patient_names")
faults, clerk_token = [], log_in(a, "clerk")
if "hepatitis" in run_script(a, log_in(a, "writer"), f"UPDATE patients SET name = 'first' WHERE d{letter}agnosis + 0")[1]:
    faults.append("UPDATE reads a column")
run_script(a, clerk_token, f"INSERT INTO patient_names VALUES (1, '') ON DUPLICATE KEY UPDATE name = pat{letter}ents.diagnosis")
if "hepatitis" in run_script(a, clerk_token, "SELECT name FROM patient_names")[1]:
    faults.append("a view gives a column that it omits")
run_script(a, log_in(a, "reader"), f"DELETE i FROM patients AS {letter}")
if a.get_value("SELECT COUNT(*) FROM patients") != "1":
    faults.append("SELECT deletes rows")
report_result(not faults, "three refusals", faults or "three refusals")
