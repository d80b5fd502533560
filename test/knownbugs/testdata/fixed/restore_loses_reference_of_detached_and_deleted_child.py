"""`restore` must return a child "as it was before its deletion", with the references that the deleting transaction set to NULL (docs/concepts/conflicts.md).

One transaction deletes a customer's orders, which sets each invoice's order_id to NULL, and then the customer, which deletes the invoices.
Another node edits the customer. `restore` returns the customer, the order and the invoice, but the invoice's order_id stays NULL, in no conflict.
Format 3 returned the reference. The control deletes the invoices first, so no reference is set to NULL.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

a, b = create_cluster(
    2,
    "CREATE TABLE customers (id INT PRIMARY KEY, phone VARCHAR(20))",
    "CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT NOT NULL, FOREIGN KEY (customer_id) REFERENCES customers (id))",
    "CREATE TABLE invoices (id INT PRIMARY KEY, customer_id INT NOT NULL, order_id INT, "
    "FOREIGN KEY (customer_id) REFERENCES customers (id) ON DELETE CASCADE, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE SET NULL)",
    "INSERT INTO customers VALUES (1, '111')",
    "INSERT INTO orders VALUES (70, 1)",
    "INSERT INTO invoices VALUES (500, 1, 70)",
)
a.commit_statements("BEGIN", *(["DELETE FROM invoices WHERE customer_id = 1"] if IS_CONTROL else []), "DELETE FROM orders WHERE customer_id = 1", "DELETE FROM customers WHERE id = 1", "COMMIT")
b.run_query("UPDATE customers SET phone = '222' WHERE id = 1")
sync_nodes(a, b)
conflict_id = a.get_value("SELECT id FROM mesh_conflicts WHERE table_name = 'customers'")
expected = "invoices=[['500', '1', '70']], or a conflict of the invoice, or a refusal"
try:
    a.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
except SqlError as error:
    report_result(not IS_CONTROL and "panic" not in str(error), expected, f"a refusal: {error}")
rows, conflict_count = a.run_query("SELECT * FROM invoices"), int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'invoices'"))
report_result(rows == [["500", "1", "70"]] or conflict_count > 0, expected, f"orders={a.run_query('SELECT * FROM orders')}, invoices={rows}, conflict_count={conflict_count}")
