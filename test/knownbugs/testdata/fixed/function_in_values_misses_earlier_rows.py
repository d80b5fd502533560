"""Results are MySQL's, and a stored function "runs as part of the statement that calls it" (docs/reference/sql-programs.md).

A function returns the next invoice number as MAX(number) + 1. One INSERT with three rows calls it for each, as a driver's rewritten batch does.
All calls run before the first row is written, so the three invoices get one number. MariaDB gives 1, 2 and 3, and so does meshdb for
INSERT ... SELECT or a trigger. A refusal is also accepted. The control uses three statements.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1, "CREATE TABLE invoices (id INT PRIMARY KEY, number INT)", "CREATE FUNCTION get_next_number() RETURNS INT READS SQL DATA RETURN (SELECT COALESCE(MAX(number), 0) + 1 FROM invoices)"
)
rows = [f"({key}, get_next_number())" for key in (1, 2, 3)]
try:
    for values in rows if IS_CONTROL else [", ".join(rows)]:
        a.run_query(f"INSERT INTO invoices VALUES {values}")
except SqlError as error:
    report_result(error.args[0] in (1235, 1442), "three numbers or a refusal", error)
numbers = [number for (number,) in a.run_query("SELECT number FROM invoices ORDER BY id")]
report_result(numbers == ["1", "2", "3"], "numbers=['1', '2', '3']", f"numbers={numbers}")
