"""An import into a table whose trigger looks up another table fails with error 1213 while a client updates that table. Each repetition fails too."""

import threading
import time

from harness import IS_CONTROL, Node, report_result
from nodes import write_file

node = Node("a")
node.commit_statements(
    "CREATE TABLE drugs (id INT PRIMARY KEY, stock INT)",
    "INSERT INTO drugs VALUES (1, 1000000), (2, 1000000)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug_id INT, is_in_stock BOOLEAN)",
    "CREATE TRIGGER check_stock BEFORE INSERT ON prescriptions FOR EACH ROW SET NEW.is_in_stock = (SELECT stock > 0 FROM drugs WHERE id = NEW.drug_id)",
)
has_import_ended = threading.Event()


def update_stock() -> None:
    while not has_import_ended.is_set():
        node.run_query(f"UPDATE drugs SET stock = stock - 1 WHERE id = {2 if IS_CONTROL else 1}")
        time.sleep(0.02)


path = write_file("prescriptions.csv", "id,drug_id\n" + "".join(f"{row_id},1\n" for row_id in range(3000)))
writer = threading.Thread(target=update_stock)
writer.start()
result = node.run_command("import", "prescriptions", path)
has_import_ended.set()
writer.join()
report_result(result.returncode == 0, "3000 imported rows", (result.stdout + result.stderr).strip())
