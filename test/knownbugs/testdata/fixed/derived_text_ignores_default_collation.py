"""A new database and its literals ignore case (docs/reference/sql-collations.md), and results are MySQL's.

A user variable, a VARCHAR column of JSON_TABLE and a CAST column of a recursive query still have utf8mb4_0900_bin, which wins over the other operand.
So a join on a JSON list of codes, BETWEEN @low AND @high, a comparison of a variable with a literal, and a search in a recursive path find nothing.
MariaDB finds the row each time. The control writes each text in the stored case.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE diagnoses (code VARCHAR(10) PRIMARY KEY, parent_code VARCHAR(10), label VARCHAR(40))", "INSERT INTO diagnoses VALUES ('E11', NULL, 'Diabetes')")
convert_case = str if IS_CONTROL else str.lower
a.run_query(f"SET @low = '{convert_case('E10')}', @high = '{convert_case('E14')}', @filter = '{convert_case('ALL')}'")
QUERIES = {
    "JSON_TABLE": f"SELECT d.code FROM diagnoses d JOIN JSON_TABLE('[\"{convert_case('E11')}\"]', '$[*]' COLUMNS (code VARCHAR(10) PATH '$')) j ON j.code = d.code",
    "BETWEEN variables": "SELECT code FROM diagnoses WHERE code BETWEEN @low AND @high",
    "variable and literal": "SELECT code FROM diagnoses WHERE @filter = 'ALL' OR code = @filter",
    "recursive path": "WITH RECURSIVE tree (code, path) AS (SELECT code, CAST(label AS CHAR(200)) FROM diagnoses WHERE parent_code IS NULL UNION ALL "
    "SELECT d.code, CONCAT(t.path, '/', d.label) FROM tree t JOIN diagnoses d ON d.parent_code = t.code) "
    f"SELECT code FROM tree WHERE path LIKE '%{convert_case('Diabetes')}%'",
}
failed_names = [name for name, query in QUERIES.items() if a.run_query(query) != [["E11"]]]
report_result(not failed_names, "code E11 from each query", f"no row from {failed_names}")
