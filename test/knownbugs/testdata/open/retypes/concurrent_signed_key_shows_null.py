"""Two nodes widen a key to BIGINT and BIGINT UNSIGNED. A key above 2^63 then shows NULL, in a conflict. In the control it fits both types."""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE samples (id INT UNSIGNED PRIMARY KEY, note TEXT)")
key = str(2**40 if IS_CONTROL else 2**63)
server.run_query("ALTER TABLE samples MODIFY id BIGINT")
laptop.commit_statements("ALTER TABLE samples MODIFY id BIGINT UNSIGNED", f"INSERT INTO samples VALUES ({key}, 'blood')")
sync_nodes(server, laptop)
rows = server.run_query("SELECT id FROM samples")
report_result(rows == [[key]], [[key]], rows)
