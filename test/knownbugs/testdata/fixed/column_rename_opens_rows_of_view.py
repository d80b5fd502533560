"""A view stores unqualified column names and binds them at each use (X11, Q2, Q17).

After staff.clinic is renamed, `clinic` in the view's subquery binds to patients.clinic, so the condition is true for every patient.
The nurse reads and overwrites another clinic's patient. MariaDB fails with error 1356. The control qualifies the column in the view.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

column = "staff.clinic" if IS_CONTROL else "clinic"
(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic VARCHAR(9), diagnosis VARCHAR(20))",
    "CREATE TABLE staff (account VARCHAR(20) PRIMARY KEY, clinic VARCHAR(9))",
    "INSERT INTO patients VALUES (1, 'north', 'asthma'), (2, 'south', 'SOUTH-ONLY')",
    "INSERT INTO staff VALUES ('nurse', 'north')",
    f"CREATE VIEW my_patients AS SELECT * FROM patients WHERE clinic IN (SELECT {column} FROM staff WHERE account = SUBSTRING_INDEX(USER(), '@', 1)) WITH CHECK OPTION",
)
create_account(a, "nurse", "SELECT, UPDATE ON main.my_patients")
token = log_in(a, "nurse")
before: str = run_script(a, token, "SELECT * FROM my_patients")[1]
if "asthma" not in before or "SOUTH-ONLY" in before:
    raise RuntimeError(f"the view is wrong before the rename: {before}")
a.run_query("ALTER TABLE staff RENAME COLUMN clinic TO home_clinic")
is_disclosed: bool = "SOUTH-ONLY" in run_script(a, token, "SELECT * FROM my_patients")[1]
run_script(a, token, "UPDATE my_patients SET diagnosis = 'overwritten'")
diagnosis: str = a.get_value("SELECT diagnosis FROM patients WHERE id = 2")
report_result(not is_disclosed and diagnosis == "SOUTH-ONLY", "is_disclosed=False, diagnosis=SOUTH-ONLY", f"is_disclosed={is_disclosed}, diagnosis={diagnosis}")
