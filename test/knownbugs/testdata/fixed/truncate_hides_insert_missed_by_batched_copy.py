#!/usr/bin/env python3
"""INSERT ... SELECT copies in key ranges. A row arrives in a finished range. After TRUNCATE and DROP it is in no table and no conflict.

omitReadWrites assumes that the last batch has read each row that existed then. The control omits TRUNCATE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann'), (11, 'Bob')")
server.set_drop_cutoff()
server.commit_statements("CREATE TABLE people (id BIGINT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO people SELECT * FROM patients WHERE id < 10")
laptop.run_query("INSERT INTO patients VALUES (3, 'Eve')")
sync_nodes(server, laptop)
server.run_query("INSERT INTO people SELECT * FROM patients WHERE id >= 10")
if not IS_CONTROL:
    server.run_query("TRUNCATE patients")
server.run_query("DROP TABLE patients")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name FROM people WHERE id = 3", [["Eve"]])
