"""A grant on a view gives the hidden rows and columns of a dropped table of the same name, through AS OF and the change feed.

The feed has only tables that the account can read, and a grant on a view gives only what the view shows.
Steps: the administrator copies patients to all_patients, drops patients, creates the view patients without the column diagnosis and the
other clinic's rows, and only then creates an account with SELECT on the view. The account runs SELECT * FROM patients AS OF an earlier time.
The control moves the table by RENAME TABLE, after which the query is refused.
"""

import time

from api import create_account, log_in, run_script, send_request
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, clinic VARCHAR(10), diagnosis TEXT)", "INSERT INTO patients VALUES (1, 'north', 'asthma'), (2, 'south', 'hepatitis')")
time.sleep(0.1)
earlier_time, cursor = a.run_query("SELECT NOW(6), mesh_change_cursor()")[0]
time.sleep(0.1)
if IS_CONTROL:
    a.run_query("RENAME TABLE patients TO all_patients")
else:
    a.commit_statements("CREATE TABLE all_patients LIKE patients", "INSERT INTO all_patients SELECT * FROM patients", "DROP TABLE patients")
a.run_query("CREATE VIEW patients AS SELECT id, clinic FROM all_patients WHERE clinic = 'north'")
create_account(a, "nurse", "SELECT ON main.patients")
token = log_in(a, "nurse")
responses = {"AS OF": run_script(a, token, f"SELECT * FROM patients AS OF '{earlier_time}'")[1], "feed": send_request(a, token, "GET", f"changes?cursor={cursor}")[1]}
disclosures = [name for name, text in responses.items() if "hepatitis" in text or "asthma" in text]
report_result(not disclosures, "no diagnosis for an account with SELECT only on the view", f"diagnoses in {disclosures}")
