"""An account with only SELECT on a view updates the view's table, by joining a table of the same name in another database.

A write through a view needs that privilege on the view.
Steps: the account has SELECT on main.doses, a view, and all privileges on the database scratch. It creates scratch.doses, and runs
UPDATE main.doses, scratch.doses SET main.doses.milligrams = 500. The control names its table differently, and gets error 1142.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, milligrams INT)",
    "INSERT INTO prescriptions VALUES (1, 5)",
    "CREATE VIEW doses AS SELECT id, milligrams FROM prescriptions",
    "CREATE DATABASE scratch",
)
create_account(a, "analyst", "SELECT ON main.doses", "ALL ON scratch.*")
token, own_table = log_in(a, "analyst"), "scratch.amounts" if IS_CONTROL else "scratch.doses"
if run_script(a, token, f"CREATE TABLE {own_table} (milligrams INT); INSERT INTO {own_table} VALUES (0)")[0] != 200:
    raise RuntimeError(f"creating {own_table} failed")
run_script(a, token, f"UPDATE main.doses, {own_table} SET main.doses.milligrams = 500")
milligrams = a.get_value("SELECT milligrams FROM prescriptions")
report_result(milligrams == "5", "milligrams=5 without UPDATE on the view", f"milligrams={milligrams}")
