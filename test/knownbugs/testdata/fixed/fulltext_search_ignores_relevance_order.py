"""Results are MySQL's but for the listed differences. There, a natural-language MATCH in WHERE returns the most relevant rows first.

Thirty notes contain 'pain', and the last one 'chest pain'. A search for 'chest pain' with LIMIT 10 and no ORDER BY, the form of MySQL's manual,
returns the first ten by primary key, and omits the only note with both words. MariaDB returns it first. The control adds ORDER BY MATCH.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, FULLTEXT (body))",
    "INSERT INTO notes VALUES " + ", ".join(f"({key}, '{'knee pain' if key <= 30 else 'routine visit'}')" for key in range(1, 100)) + ", (100, 'acute chest pain')",
)
MATCH = "MATCH (body) AGAINST ('chest pain')"
keys = [key for (key,) in a.run_query(f"SELECT id FROM notes WHERE {MATCH}" + (f" ORDER BY {MATCH} DESC" if IS_CONTROL else "") + " LIMIT 10")]
report_result(keys[:1] == ["100"], "note 100 first", keys)
