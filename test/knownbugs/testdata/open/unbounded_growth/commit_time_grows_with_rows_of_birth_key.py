"""A small commit takes a time that does not depend on the table's earlier rows.

An application inserts each invoice as the draft 0, and gives it its final key in a later transaction. All those rows are stored in the record of key 0, and each
write to one of them rewrites that record. CASE_CONTROL=1 gives each draft a key of its own.
"""

from harness import IS_CONTROL, Node, report_result

BATCH_COUNT, BATCH_ROW_COUNT, MAX_RATIO = 6, 200, 2

node = Node("clinic")
node.run_query("CREATE TABLE invoices (id INT PRIMARY KEY, amount INT)")
cpu_seconds = []
for batch in range(BATCH_COUNT):
    cpu_start = node.get_cpu_seconds()
    for final_id in range(batch * BATCH_ROW_COUNT + 1, (batch + 1) * BATCH_ROW_COUNT + 1):
        draft_id = -final_id if IS_CONTROL else 0
        node.commit_statements(f"INSERT INTO invoices VALUES ({draft_id}, {final_id})", f"UPDATE invoices SET id = {final_id} WHERE id = {draft_id}")
    cpu_seconds.append(node.get_cpu_seconds() - cpu_start)
report_result(
    cpu_seconds[-1] <= MAX_RATIO * cpu_seconds[0],
    f"at most {MAX_RATIO} times the CPU time of the first {BATCH_ROW_COUNT} rows for the last",
    f"cpu_seconds={[round(seconds, 2) for seconds in cpu_seconds]}",
)
