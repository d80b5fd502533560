"""An upsert stores the total of each column of its own table. The drop of an older column then lists a later edit, although no column was copied.

The control stores constants.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

(server,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, boxes INT)", "INSERT INTO stock VALUES (1, 5), (2, 6)", "ALTER TABLE stock ADD weight INT")
totals = "0, 11, NULL" if IS_CONTROL else "0, SUM(boxes), SUM(weight) FROM stock AS old"
server.run_query(f"INSERT INTO stock SELECT {totals} ON DUPLICATE KEY UPDATE boxes = VALUES(boxes), weight = VALUES(weight)")
server.open_connection().run_query("UPDATE stock SET boxes = 7 WHERE id = 1")
server.run_query("ALTER TABLE stock DROP boxes")
report_result(not list_conflicts(server), "no conflict", list_conflicts(server))
