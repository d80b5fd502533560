"""COM_STMT_RESET discards a prepared statement's long data, and leaves the statement usable.

A client streams a BLOB parameter, abandons it with COM_STMT_RESET, and streams another. The node closes the connection. The control omits the first stream.
"""

import struct

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE photos (content LONGBLOB)")
session = node.open_connection()
session.write_packet(b"\x16INSERT INTO photos VALUES (?)", 0)
statement_id, _, _ = session.read_packet()[1:5], session.read_packet(), session.read_packet()
if not IS_CONTROL:
    session.write_packet(b"\x18" + statement_id + b"\0\0old", 0)  # COM_STMT_SEND_LONG_DATA
session.write_packet(b"\x1a" + statement_id, 0)  # COM_STMT_RESET
session.read_packet()
try:
    session.write_packet(b"\x18" + statement_id + b"\0\0new", 0)
    session.write_packet(b"\x17" + statement_id + struct.pack("<BIBBH", 0, 1, 0, 1, 252), 0)  # COM_STMT_EXECUTE with one BLOB parameter
    session.read_packet()
except ConnectionError as error:
    report_result(False, "an OK packet", repr(error))
rows = node.run_query("SELECT content FROM photos")
report_result(rows == [["new"]], "[['new']]", rows)
