"""The setup of the scripts that fill an added `sum` column by an upsert."""

from harness import Node, create_cluster


def create_stock_cluster() -> list[Node]:
    """Returns two nodes with deliveries of 2 and 3 for one row of stock, whose added quantity is 0."""
    return create_cluster(
        2,
        "CREATE TABLE stock (id INT PRIMARY KEY)",
        "CREATE TABLE deliveries (id INT PRIMARY KEY, stock_id INT, amount INT)",
        "INSERT INTO stock VALUES (1)",
        "INSERT INTO deliveries VALUES (1, 1, 2), (2, 1, 3)",
        "ALTER TABLE stock ADD COLUMN quantity INT NOT NULL DEFAULT 0",
        "CALL mesh_set_policy('stock', 'quantity', 'sum')",
    )
