"""An update of a max column was reverted and the cell raised, and all nodes have that. A server raises it to 90, deletes the row and reverts the
deletion, while a laptop raises it to 15. It must show 90 without a conflict. The control omits the reverted update.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE risks (id INT PRIMARY KEY, score INT)", "INSERT INTO risks VALUES (1, 10)", "CALL mesh_set_policy('risks', 'score', 'max')")
if not IS_CONTROL:
    server.commit_statements("UPDATE risks SET score = 20", "CALL mesh_revert(mesh_last_commit())")
server.run_query("UPDATE risks SET score = 11")
sync_nodes(server, laptop)
server.commit_statements("UPDATE risks SET score = 90", "DELETE FROM risks", "CALL mesh_revert(mesh_last_commit())")
laptop.run_query("UPDATE risks SET score = 15")
sync_nodes(server, laptop)
actual = server.get_value("SELECT score FROM risks"), server.run_query("SELECT kind FROM mesh_conflicts")
report_result(actual == ("90", []), ("90", []), actual)
