"""An import stores 'root@%' for DEFAULT (USER()), while INSERT and USER() give 'root@localhost', so `author = USER()` omits imported rows (A8).

The control uses INSERT.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY, author VARCHAR(80) DEFAULT (USER()))")
if IS_CONTROL:
    a.run_query("INSERT INTO visits (id) VALUES (0)")
else:
    a.insert_rows("visits:id", 1, str)
author, user = a.run_query("SELECT author, USER() FROM visits")[0]
report_result(author == user, user, author)
