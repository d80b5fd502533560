"""A transaction finds no alert FOR UPDATE and inserts one. Meanwhile a trigger of a table under LOCK TABLES inserts it too. Both commit.

In the control the other session takes no table lock, so its trigger waits.
"""

import threading

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statement

(a,) = create_cluster(
    1,
    "CREATE TABLE results (id INT PRIMARY KEY, patient_id INT)",
    "CREATE TABLE alerts (id INT PRIMARY KEY, patient_id INT, KEY (patient_id))",
    "CREATE TRIGGER add_alert AFTER INSERT ON results FOR EACH ROW INSERT INTO alerts SELECT 2, NEW.patient_id FROM DUAL"
    " WHERE NOT EXISTS (SELECT 1 FROM alerts WHERE patient_id = NEW.patient_id)",
)
holder = a.open_connection()


def insert_result() -> None:
    if not IS_CONTROL:
        holder.run_query("LOCK TABLES results WRITE")
    holder.run_query("INSERT INTO results VALUES (1, 7)")
    holder.run_query("UNLOCK TABLES")


a.run_query("BEGIN")
a.run_query("SELECT * FROM alerts WHERE patient_id = 7 FOR UPDATE")
thread = threading.Thread(target=insert_result)
thread.start()
thread.join(2)
try_statement(a, "INSERT INTO alerts VALUES (1, 7)")
try_statement(a, "COMMIT")
thread.join()
rows = a.run_query("SELECT * FROM alerts")
report_result(len(rows) == 1, "row_count=1", rows)
