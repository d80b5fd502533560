"""A star beside USING fails with error 1052 if one of its columns has no unique qualified name.

Here an alias equals the name of another database's table. CASE_EQUAL_COLUMNS=1 has a derived table with two columns of one name. The control has neither.
"""

import os

from harness import IS_CONTROL, create_cluster, report_result
from queries import get_error_code

(node,) = create_cluster(1, "CREATE TABLE doses (id INT, amount INT)", "CREATE DATABASE archive", "CREATE TABLE archive.visits (id INT)")
source = "doses d" if IS_CONTROL else "(SELECT id, 'a', 'A' FROM doses) d" if os.environ.get("CASE_EQUAL_COLUMNS") == "1" else "doses visits"
error_code = get_error_code(node, f"SELECT * FROM {source} JOIN archive.visits USING (id)")
report_result(error_code is None, "no error", f"error_code={error_code}")
