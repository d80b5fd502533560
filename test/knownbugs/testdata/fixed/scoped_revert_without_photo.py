"""A scoped laptop reverts an overwrite with --allow-missing-values. The server holds the photo, but refuses it to scoped nodes.

With CASE_CONTROL=1, the laptop fetches the photo before the overwrite.
"""

import os

from harness import Node, find_free_port, report_result

address = f"127.0.0.1:{find_free_port()}"
server = Node("server", flags=["--sync-listen", address, "--advertise", address])
server.commit_statements(
    "CREATE TABLE photos (id INT PRIMARY KEY, clinic INT, image LONGBLOB)",
    "CALL mesh_set_policy('photos', 'image', 'lazy')",
    "CALL mesh_set_scope_root('photos', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
    "INSERT INTO photos VALUES (1, 1, REPEAT('a', 20000))",
)
laptop_directory = server.directory + "-laptop"


def run_on_laptop(command: str, *arguments: str) -> str:
    # The last --data flag applies.
    return server.run_command(command, "--data", laptop_directory, *arguments).stdout


run_on_laptop("join", "--invite", server.run_command("invite", "--name", "laptop", "--scope", "north").stdout.strip(), "--peer", address)
if os.environ.get("CASE_CONTROL"):
    run_on_laptop("prefetch", "--peer", address)
overwrite = run_on_laptop("sql", "UPDATE photos SET image = NULL; SELECT mesh_last_commit()").split()[-1]
run_on_laptop("revert", overwrite, "--allow-missing-values")
run_on_laptop("sync", "--peer", address)
assert server.get_value("SELECT LENGTH(image) FROM photos") == "20000"
run_on_laptop("prefetch", "--peer", address)
lengths = run_on_laptop("sql", "SELECT LENGTH(image) FROM photos").split()[1:]
report_result(lengths == ["20000"], ["20000"], lengths)
