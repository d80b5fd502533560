#!/usr/bin/env python3
"""gc runs between the clearing of a copied column and its drop. An edit that the copy missed is lost without a conflict.

rewindClearing returns the cleared row on ErrContentCollected. The control omits gc.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes
from queries import try_statement

server, laptop = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)")
server.set_drop_cutoff()
server.commit_statements("ALTER TABLE orders ADD milligrams INT", "UPDATE orders SET milligrams = dose * 1000")
laptop.run_query("UPDATE orders SET dose = 9 WHERE id = 1")
sync_nodes(server, laptop)
server.run_query("UPDATE orders SET dose = NULL")
sync_nodes(server, laptop)
if not IS_CONTROL:
    server.run_command("gc", "--older-than", "0s").check_returncode()
if isinstance(result := try_statement(server, "ALTER TABLE orders DROP dose"), SqlError):
    report_result("after the cutoff is unknown" in str(result), "a refusal because of the collection, or a conflict", result)
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT milligrams FROM orders WHERE id = 1", [["9000"]])
