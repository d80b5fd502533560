"""Equal concurrent inserts merge without a conflict, and every copy accepts edits (the brief: 600 laptops; docs/concepts/conflicts.md).

1. Each laptop, while offline, runs the same INSERT IGNORE of its application's lookup rows, and then syncs. No conflict opens.
2. The server inserts a row whose primary key refers to those lookup rows.

The insert fails with error 1105, "malformed encoding", and no resolution exists. The write has a mark for each insert of each parent, and the
decoder accepts 1,024. To be short, the case has 8 foreign keys and 130 laptops; 2 foreign keys need 513. CASE_CONTROL=1 lets one laptop insert.
"""

import concurrent.futures
import os
import shutil
import subprocess

from harness import BINARY, IS_CONTROL, Node, ROOT_DIRECTORY, SqlError, report_result

KEY_COUNT, LAPTOP_COUNT = 8, 130


def run_command(command: str, directory: str, *arguments: str) -> str:
    subprocess.run([BINARY, command, "--data", directory, *arguments], check=True, capture_output=True, timeout=120)


def prepare_laptop(index: int) -> str:
    directory = os.path.join(ROOT_DIRECTORY, f"laptop{index}")
    run_command("join", directory, "--invite", server.run_command("invite", "--name", f"laptop{index}").stdout.strip(), "--peer", server.sync_address)
    if index == 0 or not IS_CONTROL:
        run_command("sql", directory, "INSERT IGNORE INTO codes VALUES " + ", ".join(f"({code}, 'code {code}')" for code in range(KEY_COUNT)))
    return directory


def sync_laptop(directory: str) -> None:
    run_command("sync", directory, "--peer", server.sync_address)
    shutil.rmtree(directory)


server, columns = Node("server"), [f"code_{index}" for index in range(KEY_COUNT)]
server.commit_statements(
    "CREATE TABLE codes (id INT PRIMARY KEY, label VARCHAR(20))",
    f"CREATE TABLE tariffs ({', '.join(f'{column} INT' for column in columns)}, price INT, PRIMARY KEY ({', '.join(columns)}), "
    + ", ".join(f"FOREIGN KEY ({column}) REFERENCES codes (id)" for column in columns)
    + ")",
)
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    list(pool.map(sync_laptop, list(pool.map(prepare_laptop, range(LAPTOP_COUNT)))))
try:
    result = server.run_query(f"INSERT INTO tariffs VALUES ({', '.join(map(str, range(KEY_COUNT)))}, 100)")
except SqlError as error:
    result = error
conflict_count = server.get_value("SELECT COUNT(*) FROM mesh_conflicts")
report_result(result == 1 and conflict_count == "0", "1 inserted row with conflict_count=0", f"{result!r} with conflict_count={conflict_count}")
