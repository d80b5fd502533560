"""A statement that does not read a lazy column works offline.

The table `photos` has the lazy column `photo`, and an audit trigger that reads only the key. The trigger's text contains "photo" as part of the table's name,
so each row's photo is fetched for it, and an offline laptop cannot edit a caption. In the control the column is named `image`.
"""

from harness import IS_CONTROL, Node, report_result
from nodes import Server
from queries import try_statement

server = Server("server")
server.commit_statements(
    f"CREATE TABLE photos (id INT PRIMARY KEY, caption VARCHAR(80), {'image' if IS_CONTROL else 'photo'} LONGBLOB COMMENT 'mesh:merge=lazy')",
    "CREATE TABLE audit (row_id INT)",
    "CREATE TRIGGER audit_update AFTER UPDATE ON photos FOR EACH ROW INSERT INTO audit VALUES (NEW.id)",
    "INSERT INTO photos VALUES (1, 'left ankle', REPEAT('a', 20000))",
)
laptop = Node("laptop", server)
server.stop_process()
result = try_statement(laptop, "UPDATE photos SET caption = 'right ankle' WHERE id = 1")
report_result(result == 1, "row_count=1", result)
