"""Under REPEATABLE READ, a locking read "also locks the absent keys of its ranges", and uses the latest rows (docs/reference/sql-transactions.md).

Two sessions book one slot. Each checks FOR UPDATE that neither the doctor nor the room is taken, with an OR across two indexes, and then inserts.
The second check neither waits nor sees the first booking, so both commit. Then an UPDATE with such an OR misses a row that was committed
before it started. MariaDB makes the second check wait, and updates the row. The control uses only the doctor's condition.
"""

import concurrent.futures
import time
from collections.abc import Callable
from typing import Any

from harness import Connection, IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE settings (id INT PRIMARY KEY)",
    "CREATE TABLE bookings (id INT PRIMARY KEY, doctor_id INT, room_id INT, slot INT, state VARCHAR(10), KEY (doctor_id, slot), KEY (room_id, slot))",
    "INSERT INTO bookings VALUES " + ", ".join(f"({key}, {key}, {key}, 1, 'booked')" for key in range(100, 150)),
)
CONDITION = "doctor_id = 1 AND slot = {slot}" + ("" if IS_CONTROL else " OR room_id = 1 AND slot = {slot}")


def run_transaction(connection: Connection, run_body: Callable[..., None]) -> None:
    try:
        connection.run_query("BEGIN")
        run_body(connection.run_query)
        connection.run_query("COMMIT")
        return True
    except SqlError as error:
        if error.args[0] != 1213:
            raise
        return False


def book_slot(key: int, delay_seconds: float) -> None:
    def run_body(run_query: Callable[[str], Any]) -> None:
        is_free = not run_query(f"SELECT id FROM bookings WHERE {CONDITION.format(slot=9)} FOR UPDATE")
        time.sleep(delay_seconds)
        if is_free:
            run_query(f"INSERT INTO bookings VALUES ({key}, 1, 1, 9, 'booked')")

    run_transaction(a.open_connection(), run_body)


def cancel_bookings(run_query: Callable[[str], Any]) -> None:
    run_query("SELECT * FROM settings")
    a.run_query("INSERT INTO bookings VALUES (3, 1, 1, 10, 'booked')")
    run_query(f"UPDATE bookings SET state = 'cancelled' WHERE {CONDITION.format(slot=10)}")


with concurrent.futures.ThreadPoolExecutor() as executor:
    first = executor.submit(book_slot, 1, 2)
    time.sleep(0.7)
    book_slot(2, 0)
    first.result()
booking_count = int(a.get_value("SELECT COUNT(*) FROM bookings WHERE slot = 9"))
state = a.get_value("SELECT state FROM bookings WHERE id = 3") if run_transaction(a.open_connection(), cancel_bookings) else "cancelled"
report_result((booking_count, state) == (1, "cancelled"), "booking_count=1, state=cancelled", f"booking_count={booking_count}, state={state}")
