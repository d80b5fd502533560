"""On an administrator node, an account without any privilege replaces its password without giving the current one.

An account changes its password given the current one (3891). sql-accounts.md: without REPLACE, the statement is an administrator's reset.
Steps: the holder of a login's token, as at an open console, sends SET PASSWORD = '...' to POST /query. POST /password refuses the same holder.
The control sends the statement with an incorrect REPLACE clause.
"""

from api import PASSWORD, create_account, log_in, run_script, send_request
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE notes (id INT PRIMARY KEY)")
create_account(a, "nurse", "SELECT ON main.notes")
token = log_in(a, "nurse")
send_request(a, token, "POST", "password", {"current_password": "incorrect", "new_password": "second-password"})
run_script(a, token, "SET PASSWORD = 'second-password'" + (" REPLACE 'incorrect'" if IS_CONTROL else ""))
accepted_passwords = [password for password in (PASSWORD, "second-password") if log_in(a, "nurse", password)]
report_result(accepted_passwords == [PASSWORD], f"accepted_passwords={[PASSWORD]}", f"accepted_passwords={accepted_passwords}")
