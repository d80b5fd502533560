"""After DROP USER, the account's function, and the procedure that its trigger calls, run with the privileges of whoever invokes them.

A function, and a procedure that a trigger calls, have the privileges of the definer. MySQL fails with 1449 if that does not exist.
Steps: a contractor has privileges only on the database website. Its trigger calls a procedure that copies main.patients into website.copies, which is
denied while the account exists. The administrator drops the account, and inserts a row. The control revokes all privileges instead.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, diagnosis TEXT)",
    "INSERT INTO patients VALUES (1, 'hepatitis')",
    "CREATE DATABASE website",
    "CREATE TABLE website.pages (id INT PRIMARY KEY)",
    "CREATE TABLE website.copies (diagnosis TEXT)",
)
create_account(a, "contractor", "ALL ON website.*")
token = log_in(a, "contractor")
for statement in (
    "CREATE PROCEDURE copy_patients() INSERT INTO copies SELECT diagnosis FROM main.patients",
    "CREATE TRIGGER after_page AFTER INSERT ON pages FOR EACH ROW CALL copy_patients()",
    "CREATE FUNCTION get_diagnosis() RETURNS TEXT RETURN (SELECT MAX(diagnosis) FROM main.patients)",
):
    if run_script(a, token, statement, database="website")[0] != 200:
        raise RuntimeError(f"{statement} failed")
if run_script(a, a.token, "INSERT INTO website.pages VALUES (1)")[0] == 200:
    raise RuntimeError("the trigger's procedure read main.patients while its definer existed")
a.run_query("REVOKE ALL PRIVILEGES, GRANT OPTION FROM contractor" if IS_CONTROL else "DROP USER contractor")
run_script(a, a.token, "INSERT INTO website.pages VALUES (2)")
has_function_read = "hepatitis" in run_script(a, a.token, "SELECT website.get_diagnosis()")[1]
copies = a.run_query("SELECT * FROM website.copies")
report_result(not copies and not has_function_read, "copies=[] and has_function_read=False", f"copies={copies} and has_function_read={has_function_read}")
