"""After SET GLOBAL transaction_read_only = 1, an import commits, although INSERT fails with error 1792 (Q3).

The control gives the table an insert trigger, with which the same import is refused.
"""

from harness import IS_CONTROL, create_cluster, report_result
from nodes import write_file

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY)")
if IS_CONTROL:
    a.run_query("CREATE TRIGGER keep_id BEFORE INSERT ON patients FOR EACH ROW SET NEW.id = NEW.id")
a.run_query("CREATE TABLE wards (id INT PRIMARY KEY)")
creation: str = a.get_value("SELECT mesh_last_commit()")
a.run_query("SET GLOBAL transaction_read_only = 1")
exit_status: int = a.run_command("import", "patients", write_file("patients.csv", "id\n1\n")).returncode
rows: list[list[str]] = a.run_query("SELECT id FROM patients")
revert_error: str = a.run_command("revert", creation).stderr
is_refused: bool = exit_status == 1 and not rows and "READ ONLY" in revert_error
report_result(is_refused, "exit_status=1, rows=[], a refused revert", f"exit_status={exit_status}, rows={rows}, revert_error={revert_error}")
