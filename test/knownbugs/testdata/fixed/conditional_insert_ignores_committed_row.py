"""Writes "use the latest rows" or fail with error 1213 (docs/reference/sql-transactions.md), and results are MySQL's.

The page says that the query of INSERT ... SELECT locks nothing, but not that it reads an old snapshot. A transaction reads an unrelated table.
Another session then commits a booking. The transaction's INSERT ... SELECT ... WHERE NOT EXISTS does not see it, and books the slot again; its
UPDATE ... SET = (SELECT COUNT(*) ...) stores a count without it. No lock is held by anybody. MariaDB sees the booking in both.
The control commits the booking before the transaction's first read.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE settings (id INT PRIMARY KEY)",
    "CREATE TABLE slots (id INT PRIMARY KEY, booking_count INT)",
    "CREATE TABLE bookings (id INT PRIMARY KEY, slot_id INT, KEY (slot_id))",
    "INSERT INTO slots VALUES (9, 0)",
)
connection = a.open_connection()
steps = [lambda: connection.run_query("SELECT * FROM settings"), lambda: a.run_query("INSERT INTO bookings VALUES (1, 9)")]
connection.run_query("BEGIN")
for run_step in steps[::-1] if IS_CONTROL else steps:
    run_step()
try:
    connection.run_query("INSERT INTO bookings SELECT 2, 9 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM bookings WHERE slot_id = 9)")
    connection.run_query("UPDATE slots SET booking_count = (SELECT COUNT(*) FROM bookings WHERE slot_id = 9) WHERE id = 9")
    connection.run_query("COMMIT")
except SqlError as error:
    report_result(error.args[0] == 1213, "one booking or error 1213", error)
rows = a.run_query("SELECT (SELECT COUNT(*) FROM bookings), booking_count FROM slots")
report_result(rows == [["1", "1"]], "(bookings, booking_count) = [['1', '1']]", rows)
