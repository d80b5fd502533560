"""An account with only SELECT on a table deletes its rows, through its own trigger and a view that it creates after the trigger.

A trigger needs the privileges of its statements, and a write through a view needs that privilege on the
view's table, of the account or the view's definer.
Steps: the account has SELECT on main.patients and all privileges on the database scratch. It creates a trigger with DELETE FROM scratch.staging,
then the view scratch.staging over main.patients, and fires the trigger. The control creates the view first, so the trigger is refused.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY)", "INSERT INTO patients VALUES (1), (2)", "CREATE DATABASE scratch")
create_account(a, "analyst", "SELECT ON main.patients", "ALL ON scratch.*")
token = log_in(a, "analyst")
definitions = ["CREATE TRIGGER clear_staging AFTER INSERT ON runs FOR EACH ROW DELETE FROM staging", "CREATE VIEW staging AS SELECT * FROM main.patients"]
for statement in ["CREATE TABLE runs (id INT PRIMARY KEY)", *(reversed(definitions) if IS_CONTROL else definitions), "INSERT INTO runs VALUES (1)"]:
    run_script(a, token, statement, database="scratch")
row_count = a.get_value("SELECT COUNT(*) FROM patients")
report_result(row_count == "2", "row_count=2 without DELETE on patients", f"row_count={row_count}")
