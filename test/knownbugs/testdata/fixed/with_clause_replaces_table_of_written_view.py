"""A WITH clause replaces a table in the definition of a view that the statement writes, so an account reads and deletes excluded rows.

No statement sees a row that a view excludes, and a write through a view changes only the view's rows.
Steps: the view own_patients selects the patients of the caller's clinic by the table staff. The account has privileges only on the view and on notes.
It runs UPDATE and DELETE on the view, after WITH staff AS (SELECT ...). The control gives the common table expression another name.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic VARCHAR(10), diagnosis TEXT)",
    "INSERT INTO patients VALUES (1, 'north', 'asthma'), (2, 'south', 'hepatitis')",
    "CREATE TABLE staff (login VARCHAR(20) PRIMARY KEY, clinic VARCHAR(10))",
    "INSERT INTO staff VALUES ('nurse', 'north')",
    "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)",
    "INSERT INTO notes VALUES (1, '')",
    "CREATE VIEW own_patients AS SELECT * FROM patients " "WHERE clinic IN (SELECT clinic FROM staff WHERE login = SUBSTRING_INDEX(USER(), '@', 1)) WITH CHECK OPTION",
)
create_account(a, "nurse", "SELECT, UPDATE, DELETE ON main.own_patients", "SELECT, UPDATE ON main.notes")
token = log_in(a, "nurse")
with_clause = f"WITH {'colleagues' if IS_CONTROL else 'staff'} AS (SELECT 'nurse' AS login, 'south' AS clinic)"
run_script(a, token, f"{with_clause} UPDATE own_patients p JOIN notes ON notes.id = 1 SET notes.body = p.diagnosis, p.clinic = p.clinic")
is_disclosed = "hepatitis" in run_script(a, token, "SELECT body FROM notes")[1]
run_script(a, token, f"{with_clause} DELETE FROM own_patients")
south_rows = a.run_query("SELECT diagnosis FROM patients WHERE clinic = 'south'")
report_result(not is_disclosed and south_rows == [["hepatitis"]], "is_disclosed=False and south_rows=[['hepatitis']]", f"is_disclosed={is_disclosed} and south_rows={south_rows}")
