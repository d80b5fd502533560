"""Redeploying a procedure that is named like a column of a view denies AS OF and the account's own branch through that view (F1, X6).

A view cannot call a procedure, and nothing that it uses has changed. In the control the procedure has another name.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

PROCEDURE = "discharge_patient" if IS_CONTROL else "discharge"
(a,) = create_cluster(
    1,
    "CREATE TABLE stays (id INT PRIMARY KEY, discharge DATE)",
    "CREATE VIEW report AS SELECT id, discharge FROM stays",
    f"CREATE PROCEDURE {PROCEDURE}() SELECT 1",
)
past = a.commit_statements("INSERT INTO stays VALUES (1, '2027-01-01')")
create_account(a, "analyst", "SELECT ON main.report", "EXECUTE ON PROCEDURE main.mesh_branch")
token = log_in(a, "analyst")
run_script(a, token, "CALL mesh_branch('study')")
a.commit_statements(f"DROP PROCEDURE {PROCEDURE}", f"CREATE PROCEDURE {PROCEDURE}() SELECT 2")
statuses = [run_script(a, token, f"SELECT * FROM {source}")[0] for source in ("report", f"report AS OF '{past}'", "`main@study`.report")]
report_result(statuses == [200] * 3, [200] * 3, statuses)
