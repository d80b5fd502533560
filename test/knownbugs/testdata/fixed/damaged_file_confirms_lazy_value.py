"""`sync` waits for unconfirmed values, and `Only here` counts them.

The server's file of a form is damaged and has not been read since. A laptop stores the same form in another row. The server confirms the value by the size
of its file, so `sync` succeeds and nothing is only on the laptop. The server cannot read the new row. The control omits the damage.
"""

import glob
import os

from harness import IS_CONTROL, Node, report_result
from nodes import Server
from queries import try_statement

FORM_BYTE_COUNT = 40000
server = Server("server")
server.commit_statements("CREATE TABLE forms (id INT PRIMARY KEY, content LONGBLOB COMMENT 'mesh:merge=lazy')", f"INSERT INTO forms VALUES (1, REPEAT('x', {FORM_BYTE_COUNT}))")
laptop = Node("laptop", server)
server.stop_process()
(value_path,) = [path for path in glob.glob(f"{server.directory}/values/**/*-{FORM_BYTE_COUNT}", recursive=True) if os.path.getsize(path) >= FORM_BYTE_COUNT]
if not IS_CONTROL:
    with open(value_path, "r+b") as value_file:
        value_file.write(bytes(512))
server.start_process()
laptop.run_query(f"INSERT INTO forms VALUES (2, REPEAT('x', {FORM_BYTE_COUNT}))")
exit_status, unconfirmed_count = laptop.sync_with(server)[0], laptop.get_json("status")["unconfirmed_value_count"]
laptop.stop_process()
is_readable = try_statement(server, f"SELECT content = REPEAT('x', {FORM_BYTE_COUNT}) FROM forms WHERE id = 2") == [["1"]]
report_result(
    is_readable or exit_status != 0 and unconfirmed_count > 0,
    "is_readable=True, or a failed sync with unconfirmed_count>0",
    f"is_readable={is_readable}, exit_status={exit_status}, unconfirmed_count={unconfirmed_count}",
)
