"""A transaction replaces a patient's dose by DELETE and INSERT, while a holder of LOCK TABLES does the same. Both commit, and two doses remain.

CHANGELOG: error 1213 "if another session has held LOCK TABLES ... WRITE on a table since it read that under row locks".
In the control the transaction first reads the same range FOR UPDATE.
"""

import threading

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statement

(a,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, patient_id INT, milligrams INT, KEY (patient_id))")
holder = a.open_connection()


def replace_under_table_lock() -> None:
    for statement in "LOCK TABLES doses WRITE", "DELETE FROM doses WHERE patient_id = 7", "INSERT INTO doses VALUES (2, 7, 20)", "UNLOCK TABLES":
        holder.run_query(statement)


a.run_query("BEGIN")
if IS_CONTROL:
    a.run_query("SELECT * FROM doses WHERE patient_id = 7 FOR UPDATE")
a.run_query("DELETE FROM doses WHERE patient_id = 7")
a.run_query("INSERT INTO doses VALUES (1, 7, 10)")
thread = threading.Thread(target=replace_under_table_lock)
thread.start()
thread.join(2)  # MySQL makes the holder wait for the commit
try_statement(a, "COMMIT")
thread.join()
rows = a.run_query("SELECT * FROM doses")
report_result(len(rows) == 1, "row_count=1", rows)
