"""`repair --peer` must accept a passphrase from a pipe, as every command does (encryption.md).

Steps: an encrypted laptop has an unsent insert and has lost its manifest. `repair --peer --key-file /dev/stdin` replaces the store, reads the
pipe a second time, and exits 1 with "it is empty". The salvaged insert is not sent. CASE_CONTROL=1 names a regular file.
"""

import glob
import os
import subprocess

import harness
from harness import IS_CONTROL, Node, print_line, report_result
from nodes import join_node, run_checked

server = Node("server")
server.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
passphrase, key_path = "five random words are enough", harness.ROOT_DIRECTORY + "/passphrase"
with open(key_path, "w") as file:
    file.write(passphrase)
laptop = join_node("laptop", server, join_flags=("--key-file", key_path))
run_checked(laptop, "sql", "--key-file", key_path, "INSERT INTO visits VALUES (1)")
for path in glob.glob(laptop.directory + "/store/*MANIFEST-*"):
    os.remove(path)
result = subprocess.run(
    [harness.BINARY, "repair", "--data", laptop.directory, "--peer", server.sync_address, "--key-file", key_path if IS_CONTROL else "/dev/stdin"],
    input=passphrase,
    capture_output=True,
    text=True,
    timeout=120,
)
print_line(result.stdout + result.stderr)
actual = (result.returncode, int(server.get_value("SELECT COUNT(*) FROM visits")))
report_result(actual == (0, 1), "(exit_status, row_count on the server)=(0, 1)", actual)
