#!/usr/bin/env python3
# A site restored from a copy of its disk applies the newer of two bundles, and its operator accepts the loss. The older bundle
# names only an ancestor of the accepted commit, from before a restart of the site, and blocks SQL again.
# With CASE_CONTROL=1, the site does not restart between the two commits.
import os
import shutil

from harness import ROOT_DIRECTORY, Node, SqlError, create_cluster, report_result


def write_bundle(writer: Node, recipient: Node, name: str) -> str:
    path = os.path.join(ROOT_DIRECTORY, name)
    writer.run_command("bundle write", recipient.name, path).check_returncode()
    return path


server, site = create_cluster(2, "CREATE TABLE t (id INT PRIMARY KEY)")
site.stop_process()
shutil.copytree(site.directory, site.directory + ".copy")
site.start_process()
answers = []
for index in range(2):
    if index and not os.environ.get("CASE_CONTROL"):
        site.stop_process()
        site.start_process()
    site.run_query(f"INSERT INTO t VALUES ({index})")
    server.run_command("bundle apply", write_bundle(site, server, f"edit-{index}")).check_returncode()
    answers.append(write_bundle(server, site, f"answer-{index}"))
site.stop_process()
shutil.rmtree(site.directory)
os.rename(site.directory + ".copy", site.directory)
site.start_process()
site.run_command("bundle apply", answers[1])
site.run_command("accept-loss").check_returncode()
site.open_connection().run_query("SELECT COUNT(*) FROM t")
site.run_command("bundle apply", answers[0])
try:
    actual = site.open_connection().run_query("SELECT COUNT(*) FROM t")
except SqlError as error:
    actual = error
report_result(actual == [["0"]], "[['0']] after the loss was accepted", actual)
