"""Boolean mode has + and -, by InnoDB's rules (docs/reference/sql-queries.md).

An application puts + before each word that the user typed. In +O'Brien, the + is spent on the ignored word O, and Brien becomes optional.
So the search for +Mary +O'Brien also returns Mary Smith, and +Mary -O'Brien still returns Mary O'Brien. MariaDB returns one patient for each.
The control searches for Brien.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40), FULLTEXT (name))", "INSERT INTO patients VALUES (1, 'Mary Smith'), (2, 'Mary O''Brien'), (3, 'John Doe')")
WORD = "Brien" if IS_CONTROL else "O''Brien"
results = [[key for (key,) in a.run_query(f"SELECT id FROM patients WHERE MATCH (name) AGAINST ('+Mary {operator}{WORD}' IN BOOLEAN MODE) ORDER BY id")] for operator in "+-"]
report_result(results == [["2"], ["1"]], "[['2'], ['1']]", results)
