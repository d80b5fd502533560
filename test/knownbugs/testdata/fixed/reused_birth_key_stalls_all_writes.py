"""A small commit takes a time that does not depend on the table's earlier rows (the brief: 300 edits a second on 3,000,000 rows).

An application inserts each invoice as the draft 0, and then gives it its final key. All those rows are stored in the record of key 0, and each
write to it decodes the record once for each of them, under the write lock. So a commit's time grows with the square of the row count: about
0.1 s at 300 rows, and 800 rows took 413 CPU seconds in all. No other table can be written meanwhile. CASE_CONTROL=1 gives each draft a key of its own.
"""

import time

from harness import IS_CONTROL, Node, report_result

ROW_COUNT, MAX_CPU_SECONDS = 1000, 25

node = Node("clinic")
node.run_query("CREATE TABLE invoices (id INT PRIMARY KEY, amount INT)")
row_count, cpu_start = 0, node.get_cpu_seconds()
while row_count < ROW_COUNT and node.get_cpu_seconds() - cpu_start < MAX_CPU_SECONDS:
    row_count, start = row_count + 1, time.monotonic()
    draft_id = -row_count if IS_CONTROL else 0
    node.commit_statements(f"INSERT INTO invoices VALUES ({draft_id}, {row_count})", f"UPDATE invoices SET id = {row_count} WHERE id = {draft_id}")
    latency_ms = (time.monotonic() - start) * 1000
report_result(
    row_count == ROW_COUNT,
    f"row_count={ROW_COUNT} within {MAX_CPU_SECONDS} CPU seconds",
    f"row_count={row_count} after {node.get_cpu_seconds() - cpu_start:.1f} CPU seconds, with latency_ms={latency_ms:.0f} for the last row",
)
