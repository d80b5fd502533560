#!/usr/bin/env python3
# Node b retains a commit, but has skipped a later one of its epoch in a state sync. A site has the first one pending and lacks the
# second, so it gets a state sync from b. That prunes the pending commit although b retains it, and `revert` is refused.
# With CASE_CONTROL=1, a does not run `gc`, so b skips nothing.
import os
import random

from harness import (
    NODES,
    ROOT_DIRECTORY,
    Node,
    create_cluster,
    report_result,
    sync_nodes,
)


def run_checked(node: Node, command: str, *arguments: str) -> str:
    result = node.run_command(command, *arguments)
    if result.returncode:
        raise RuntimeError(f"{command} failed on {node.name}: {result.stderr}")
    return result.stdout.strip()


def join_rows_only(name: str, inviter: Node, peer: Node) -> Node:
    node = Node.__new__(Node)
    node.name, node.flags, node.rss_limit_mb, node.process, node.peak_rss_mb = name, [], 3000, None, 0
    node.directory = os.path.join(ROOT_DIRECTORY, name)
    NODES.append(node)
    run_checked(node, "join", "--invite", run_checked(inviter, "invite", "--name", name), "--peer", peer.sync_address, "--rows-only")
    node.start_process()
    return node


a, b, c = create_cluster(3, "CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
a.insert_rows("t:id,v", 100000, lambda index: f"{index},{random.randbytes(40).hex()}")
edit = a.commit_statements("UPDATE t SET v = 'mistake' WHERE id = 1")
site = join_rows_only("site", a, a)
sync_nodes(b, a)
a.run_query("UPDATE t SET v = 'skipped' WHERE id = 2")
sync_nodes(c, a)
if not os.environ.get("CASE_CONTROL"):
    run_checked(a, "gc", "--older-than", "0s")
sync_nodes(b, a)
run_checked(b, "show", edit)
sync_nodes(site, b)
result = site.run_command("revert", edit)
report_result(
    result.returncode == 0, "the site reverts the commit that b retains", f"exit_status={result.returncode} {result.stderr.strip()}"
)
