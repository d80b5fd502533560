#!/usr/bin/env python3
"""A laptop deletes a patient by mistake and reverts that. Meanwhile she is transferred, and her new clinic deletes her. A colleague's laptop evicts her.

Once the two laptops link, the colleague shows her again with her old values, and no conflict. A server with the same commit set shows no row.
CASE_CONTROL=1 has an UPDATE and its revert in place of the deletion.
"""

from api import get_status
from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, restart_node, sync_checked, wait_until
from queries import list_conflicts

server = create_clinic_server()
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
sync_checked(laptop, server)
mistake = laptop.commit_statements("UPDATE patients SET name = 'mistake' WHERE id = 1" if IS_CONTROL else "DELETE FROM patients WHERE id = 1")
laptop.run_query(f"CALL mesh_revert('{mistake}')")
server.commit_statements("UPDATE patients SET clinic = 2 WHERE id = 1", "DELETE FROM patients WHERE id = 1")
sync_checked(colleague, server)
assert colleague.run_query("SELECT * FROM patients") == [], "the colleague has not evicted patient 1"
commit_count = get_status(colleague)["commit_count"]
restart_node(colleague, "--peer", laptop.sync_address)
wait_until(lambda: get_status(colleague)["commit_count"] >= commit_count + 2, 10)
restart_node(colleague)
sync_checked(laptop, server)
has_equal_commits = get_status(colleague)["commit_set"] == get_status(server)["commit_set"]
rows = {node.name: node.run_query("SELECT * FROM patients WHERE id = 1") for node in (colleague, server)}
report_result(not rows["colleague"], "no patient 1 on the colleague", f"{rows=}, conflicts={list_conflicts(colleague)}, {has_equal_commits=}")
