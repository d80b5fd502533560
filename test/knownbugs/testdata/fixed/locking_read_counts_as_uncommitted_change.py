"""`meshdb sql` exits with status 1 and says that changes were rolled back, if the open transaction has only locked a row (O1, A3; commit 0e35f408).

The control omits FOR UPDATE.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY)", "INSERT INTO patients VALUES (1)")
result = a.run_command("sql", "BEGIN; SELECT * FROM patients WHERE id = 1" + ("" if IS_CONTROL else " FOR UPDATE"))
report_result(result.returncode == 0, "exit_status=0", f"exit_status={result.returncode}, stderr={result.stderr.strip()}")
