"""Deleting a branch frees its memory (docs/reference/limits.md, Memory; the brief: staff branch a copy of 80 related tables for analysis).

Each of 250 branches is created, queried once and deleted. The node keeps the schema of each until it restarts. CASE_CONTROL=1 reuses one branch name.
"""

from harness import IS_CONTROL, Node, report_result

TABLE_COUNT, BRANCH_COUNT, MAX_GROWTH_MB = 80, 250, 200

node, columns = Node("server"), ", ".join(f"column_{number} INT" for number in range(30))
node.run_query("CREATE TABLE patients (id INT PRIMARY KEY)")
for index in range(1, TABLE_COUNT):
    node.run_query(f"CREATE TABLE records_{index} (id INT PRIMARY KEY, patient_id INT, {columns}, KEY (column_0), FOREIGN KEY (patient_id) REFERENCES patients (id))")
first_rss_mb, branch_count = node.peak_rss_mb, 0
while branch_count < BRANCH_COUNT and node.peak_rss_mb - first_rss_mb <= MAX_GROWTH_MB:
    name, branch_count = "analysis" if IS_CONTROL else f"analysis{branch_count}", branch_count + 1
    node.run_command("branch create", name).check_returncode()
    node.run_query(f"SELECT COUNT(*) FROM `main@{name}`.patients")
    node.run_command("branch delete", name).check_returncode()
growth_mb = node.peak_rss_mb - first_rss_mb
report_result(growth_mb <= MAX_GROWTH_MB, f"branch_count={BRANCH_COUNT} with growth_mb<={MAX_GROWTH_MB}", f"branch_count={branch_count} with growth_mb={growth_mb}")
