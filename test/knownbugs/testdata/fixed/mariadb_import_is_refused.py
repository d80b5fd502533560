"""mariadb-import fails with error 1064 at its first statement, which assigns the unquoted word binary to a variable. It needs mariadb-client.

The control sends the LOAD DATA statement through the mariadb client.
"""

import os
import subprocess

from harness import IS_CONTROL, ROOT_DIRECTORY, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY, name VARCHAR(9), photo BLOB)")
path = os.path.join(ROOT_DIRECTORY, "visits.txt")
with open(path, "w") as file:
    file.write("1\tcafé日\té\n")
options = ["--no-defaults", "-h127.0.0.1", f"-P{a.sql_port}", "-uroot", f"-p{a.token}"]
if IS_CONTROL:
    command = ["mariadb", *options, "--local-infile", "main", "-e", f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE visits"]
else:
    command = ["mariadb-import", *options, "--local", "main", path]
result = subprocess.run(command, capture_output=True, text=True)
rows = a.run_query("SELECT id, name, HEX(photo) FROM visits")
report_result(rows == [["1", "café日", "C3A9"]], [["1", "café日", "C3A9"]], (rows, result.stderr.strip()))
