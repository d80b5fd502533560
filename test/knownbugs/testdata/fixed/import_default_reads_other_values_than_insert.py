"""An import evaluates a default on a row without its generated columns, and with an ENUM as its ordinal (A8; "an omitted column gets its default").

The control inserts the same row by SQL.
"""

from harness import IS_CONTROL, create_cluster, report_result
from nodes import run_checked, write_file

(a,) = create_cluster(
    1,
    "CREATE TABLE invoices (id INT PRIMARY KEY, price INT, quantity INT, total INT AS (price * quantity) STORED, amount_due INT DEFAULT (total),"
    " status ENUM('draft', 'sent'), first_status VARCHAR(9) DEFAULT (status))",
)
if IS_CONTROL:
    a.run_query("INSERT INTO invoices (id, price, quantity, status) VALUES (1, 10, 3, 'sent')")
else:
    run_checked(a, "import", "invoices", write_file("invoices.csv", "id,price,quantity,status\n1,10,3,sent\n"))
rows: list[list[str]] = a.run_query("SELECT amount_due, first_status FROM invoices")
report_result(rows == [["30", "sent"]], [["30", "sent"]], rows)
