"""Locking reads "use the latest rows" or fail with error 1213 (docs/reference/sql-transactions.md).

A worker's transaction reads its settings. Another session then commits a job. SELECT ... FOR UPDATE SKIP LOCKED returns no job, although
nobody holds a lock, and it does so until the transaction ends. MariaDB returns the job. The control omits SKIP LOCKED.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE settings (id INT PRIMARY KEY)", "CREATE TABLE jobs (id INT PRIMARY KEY, state VARCHAR(10), KEY (state))")
worker = a.open_connection()
worker.run_query("BEGIN")
worker.run_query("SELECT * FROM settings")
a.run_query("INSERT INTO jobs VALUES (1, 'new')")
try:
    rows = worker.run_query("SELECT id FROM jobs WHERE state = 'new' FOR UPDATE" + ("" if IS_CONTROL else " SKIP LOCKED"))
except SqlError as error:
    report_result(error.args[0] == 1213, "job 1 or error 1213", error)
report_result(rows == [["1"]], "[['1']]", rows)
