"""A write that restarts for a later snapshot runs its trigger's GET_LOCK twice, so the client's one RELEASE_LOCK leaves the lock held."""

from harness import IS_CONTROL, Node, report_result

node = Node("a")
node.commit_statements(
    "CREATE TABLE prices (id INT PRIMARY KEY, amount INT)",
    "INSERT INTO prices VALUES (1, 10)",
    "CREATE TABLE invoices (id INT PRIMARY KEY, amount INT)",
    "CREATE TRIGGER set_amount BEFORE INSERT ON invoices FOR EACH ROW BEGIN DO GET_LOCK('billing', 5); SET NEW.amount = (SELECT amount FROM prices WHERE id = 1); END",
)
client = node.open_connection()
client.run_query("BEGIN")
client.run_query("SELECT COUNT(*) FROM invoices")
if not IS_CONTROL:
    node.run_query("UPDATE prices SET amount = 11")
for statement in ("INSERT INTO invoices (id) VALUES (1)", "COMMIT", "SELECT RELEASE_LOCK('billing')"):
    client.run_query(statement)
is_free = node.get_value("SELECT IS_FREE_LOCK('billing')")
report_result(is_free == "1", "IS_FREE_LOCK=1", is_free)
