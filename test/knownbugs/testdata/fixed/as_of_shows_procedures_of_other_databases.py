"""A statement with AS OF sees the text of every database's stored procedures in information_schema.routines.

SQL privileges decide what an account reads. Without AS OF, and in SHOW CREATE PROCEDURE, the text needs a privilege on its database.
Steps: a procedure of main has a key in its text. An account with SELECT only on the database website joins information_schema.routines to
one of its own tables with AS OF. The control omits AS OF.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE PROCEDURE hash_chart(chart TEXT) SELECT SHA2(CONCAT('pseudonym-key-7731', chart), 256)", "CREATE DATABASE website", "CREATE TABLE website.pages (id INT PRIMARY KEY)")
commit_id = a.commit_statements("INSERT INTO website.pages VALUES (1)")
create_account(a, "editor", "SELECT ON website.*")
clause = "" if IS_CONTROL else f"AS OF '{commit_id}'"
status, text = run_script(a, log_in(a, "editor"), f"SELECT routine_definition FROM information_schema.routines, pages {clause}", database="website")
report_result("pseudonym-key" not in text, "no procedure of main", f"{status} {text[:200]}")
