"""Error 1451 quotes the referenced value of the parent row, also to an account that cannot read that column.

An account with privileges on a view reads only the view's columns. MySQL's error 1451 names the constraint and no value.
Steps: prescriptions refers to patients.national_id. The account has SELECT and DELETE only on a view without that column, and deletes a patient
who has a prescription. The control deletes a patient without one.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, national_id VARCHAR(20) UNIQUE)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, national_id VARCHAR(20), FOREIGN KEY (national_id) REFERENCES patients (national_id))",
    "INSERT INTO patients VALUES (1, 'first', 'ID-770001'), (2, 'second', 'ID-770002')",
    "INSERT INTO prescriptions VALUES (1, 'ID-770001')",
    "CREATE VIEW patient_names AS SELECT id, name FROM patients",
)
create_account(a, "clerk", "SELECT, DELETE ON main.patient_names")
status, text = run_script(a, log_in(a, "clerk"), f"DELETE FROM patient_names WHERE id = {2 if IS_CONTROL else 1}")
report_result("ID-7700" not in text, "no national_id in the response", f"{status} {text[:250]}")
