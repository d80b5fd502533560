"""One connection on one node reads a staging table, logs that, truncates and refills it, and drops it. Each first row is a conflict (C6).

Only writes of other connections may be listed (schema-changes, "Replacing a table or column"). The control omits the log entry.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import count_conflicts

(a,) = create_cluster(1, "CREATE TABLE job_log (id INT PRIMARY KEY, message TEXT)", "INSERT INTO job_log VALUES (1, 'started')")
a.run_query("CREATE TABLE staging (id INT PRIMARY KEY, amount INT, note TEXT)")
a.run_query("INSERT INTO staging VALUES " + ", ".join(f"({row_id}, 1, 'first file')" for row_id in range(200)))
a.set_drop_cutoff()
a.run_query("SELECT SUM(amount) FROM staging")
if not IS_CONTROL:
    a.run_query("INSERT INTO job_log VALUES (2, 'first file checked')")
a.commit_statements("TRUNCATE staging", "INSERT INTO staging VALUES (1000, 2, 'second file')", "DROP TABLE staging")
report_result(count_conflicts(a) == 0, "conflict_count=0", f"conflict_count={count_conflicts(a)}")
