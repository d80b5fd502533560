"""An UPDATE or DELETE of archive.patients, joined to the view main.patients, changes the view's table instead.

Results are MySQL's, where a name with its database means that database's table.
Steps: archive.patients is a table, and main.patients a view of all_patients. root copies a name into the archive, and then deletes one archived
row. Both statements name each table with its database. The control gives the two tables aliases.
"""

from api import run_script
from harness import IS_CONTROL, create_cluster, print_line, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE all_patients (id INT PRIMARY KEY, name TEXT)",
    "INSERT INTO all_patients VALUES (1, 'first'), (2, 'second'), (3, 'third')",
    "CREATE VIEW patients AS SELECT id, name FROM all_patients",
    "CREATE DATABASE archive",
    "CREATE TABLE archive.patients (id INT PRIMARY KEY, name TEXT)",
    "INSERT INTO archive.patients VALUES (1, 'stale')",
)
archived, current = ("archived", "shown") if IS_CONTROL else ("archive.patients", "main.patients")
tables = "archive.patients archived JOIN main.patients shown" if IS_CONTROL else "archive.patients JOIN main.patients"
joined_tables = f"{tables} ON {archived}.id = {current}.id"
expected_rows, results = a.run_query("SELECT * FROM all_patients ORDER BY id"), []
for statement, expected_archive in ((f"UPDATE {joined_tables} SET {archived}.name = {current}.name", [["1", "first"]]), (f"DELETE {archived} FROM {joined_tables}", [])):
    previous_archive = a.run_query("SELECT * FROM archive.patients")
    status, _ = run_script(a, a.token, statement)
    rows, archive = a.run_query("SELECT * FROM all_patients ORDER BY id"), a.run_query("SELECT * FROM archive.patients")
    print_line(f"all_patients={rows}, archive.patients={archive}")
    results.append((rows, rows == expected_rows and archive == (expected_archive if status == 200 else previous_archive)))
report_result(
    all(is_correct for _, is_correct in results),
    "all_patients unchanged, and the archive changed or the statement refused",
    f"all_patients={results[0][0]} after UPDATE and {results[1][0]} after DELETE",
)
