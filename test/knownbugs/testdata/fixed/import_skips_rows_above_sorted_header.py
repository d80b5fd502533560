"""An import refuses data above the header (import-export.md), which is where sorting a sheet with its header puts rows.

The file is a sorted list of one column. The import takes the eight rows above `name` for a title, stores two rows and exits with status 0.
The control has the header in the first line.
"""

from harness import IS_CONTROL, create_cluster, report_result
from nodes import write_file

names = ["aspirin", "codeine", "digoxin", "egg", "gluten", "iodine", "latex", "morphine", "penicillin", "soy"]
lines = ["name", *names] if IS_CONTROL else sorted(["name", *names])
(a,) = create_cluster(1, "CREATE TABLE allergens (id INT PRIMARY KEY AUTO_INCREMENT, name VARCHAR(40))")
result = a.run_command("import", "allergens", write_file("allergens.csv", "\r\n".join(lines) + "\r\n"))
row_count = int(a.get_value("SELECT COUNT(*) FROM allergens"))
report_result(row_count == (0 if result.returncode else 10), "a refusal or row_count=10", f"exit_status={result.returncode}, row_count={row_count}, output={(result.stdout + result.stderr)!r}")
