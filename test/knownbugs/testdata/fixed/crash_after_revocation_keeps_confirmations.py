"""A node is killed just after it has acknowledged the revocation of the only member that confirmed its commits. After the restart, `status` does not count those commits
under `Only here`, and `gc` prunes them. The window is about a millisecond, so the case makes up to 15 attempts. The control kills the node 0.5 s later."""

import socket
import time

from harness import IS_CONTROL, Node, report_result, sync_nodes

for attempt in range(15):
    server = Node(f"server{attempt}")
    laptop = Node(f"laptop{attempt}", server)
    server.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY)", *(f"INSERT INTO visits VALUES ({index})" for index in range(20)))
    sync_nodes(server, laptop)
    laptop.stop_process()
    with socket.create_connection(("127.0.0.1", server.http_port)) as client:
        client.sendall(f"POST /api/v1/members/{laptop.name}/revoke HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {server.token}\r\nContent-Length: 0\r\n\r\n".encode())
        response = client.recv(100)
        if IS_CONTROL:
            time.sleep(0.5)
        server.process.kill()
    assert b" 200 " in response, response
    server.process.wait()
    server.start_process()
    time.sleep(0.3)
    unconfirmed_count, pruned_count = server.get_json("status")["unconfirmed_commit_count"], server.get_json("gc", "--older-than", "0s")["commits_pruned"]
    server.stop_process()
    if unconfirmed_count < 21:
        break
report_result(unconfirmed_count >= 21, "unconfirmed_commit_count >= 21", f"{unconfirmed_count} and commits_pruned={pruned_count}, in attempt {attempt + 1}")
