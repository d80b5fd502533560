#!/usr/bin/env python3
"""A Unicode collation gives each character one weight, so letters that expand to two do not equal their expansions.

Under utf8mb4_unicode_ci, MariaDB finds 'Straße' by 'Strasse' and refuses it as a duplicate. CASE_CONTROL=1 uses an accent instead.
"""

import os

from harness import Node, SqlError, create_cluster, print_line, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def try_statement(node: Node, statement: str) -> bool:
    """Return False if node refuses statement."""
    try:
        node.run_query(statement)
        return True
    except SqlError as error:
        print_line(f"{statement} -> {error}")
        return False


stored_name, searched_name = ("René", "Rene") if IS_CONTROL else ("Straße", "Strasse")
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40) COLLATE utf8mb4_unicode_ci UNIQUE)",
    f"INSERT INTO patients VALUES (1, '{stored_name}')",
)
rows = node.run_query(f"SELECT id FROM patients WHERE name = '{searched_name}'")
is_duplicate_accepted = try_statement(node, f"INSERT INTO patients VALUES (2, '{searched_name}')")
report_result(
    rows == [["1"]] and not is_duplicate_accepted,
    "[['1']] and is_duplicate_accepted=False",
    f"{rows} and is_duplicate_accepted={is_duplicate_accepted}",
)
