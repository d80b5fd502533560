"""An import refuses `1.23457E+11` for an integer, because the spreadsheet has dropped digits (import-export.md).

A spreadsheet saves the 12-digit number 123456789012 in that form. For a DECIMAL(15,0) column, the import stores 123457000000 and exits with status 0.
The control declares the column as BIGINT.
"""

from harness import IS_CONTROL, create_cluster, report_result
from nodes import write_file

(a,) = create_cluster(1, f"CREATE TABLE patients (id INT PRIMARY KEY, insurance_number {'BIGINT' if IS_CONTROL else 'DECIMAL(15,0)'})")
result = a.run_command("import", "patients", write_file("patients.csv", "id,insurance_number\r\n1,1.23457E+11\r\n"))
rows = a.run_query("SELECT insurance_number FROM patients")
report_result(result.returncode == 1 and not rows, "exit_status=1 and no row", f"exit_status={result.returncode}, rows={rows}")
