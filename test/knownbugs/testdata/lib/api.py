"""Requests to the HTTP API, limited accounts and a consumer of the change feed."""

import http.client
import json
from typing import Any

from harness import Node, print_line

PASSWORD = "first-password"


def exchange_request(node: Node, token: str, method: str, path: str, body: object = None) -> tuple[int, str]:
    connection = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=180)
    try:
        connection.request(method, f"/api/v1/{path}", None if body is None else json.dumps(body), {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.read().decode(errors="replace").strip()
    finally:
        connection.close()


def send_request(node: Node, token: str | None, method: str, path: str, body: object = None) -> tuple[int, str]:
    """Print and return the status and the text of the response to a request for /api/v1/path."""
    if token is None:
        raise RuntimeError(f"token is None for {method} {path}: the login failed")
    status, text = exchange_request(node, token, method, path, body)
    print_line(f"{method} {path} {json.dumps(body) if body else ''} -> {status} {text[:400]}")
    return status, text


def get_request(node: Node, path: str, token: str | None = None) -> tuple[int, Any]:
    """Return the status and the decoded body of GET /api/v1/path."""
    status, text = exchange_request(node, token or node.token, "GET", path)
    return status, json.loads(text)


def get_resource(node: Node, path: str) -> Any:
    return get_request(node, path)[1]


def get_status(node: Node) -> Any:
    return get_resource(node, "status")


def run_script(node: Node, token: str | None, script: str, **options: object) -> tuple[int, str]:
    """Run script through POST /query. The text of the response has rows, warnings or the error."""
    return send_request(node, token, "POST", "query", {"sql": script, **options})


def create_account(node: Node, account: str, *grants: str) -> None:
    """Create account with PASSWORD. Each of grants has the form 'PRIVILEGES ON OBJECT'."""
    node.run_query(f"CREATE USER {account} IDENTIFIED BY '{PASSWORD}'")
    for grant in grants:
        node.run_query(f"GRANT {grant} TO {account}")


def log_in(node: Node, account: str, password: str = PASSWORD) -> str | None:
    """Return the bearer token of a new login, or None if the login is refused."""
    return node.post_request("login", {"account": account, "password": password})[1].get("token")


def apply_feed(node: Node, cursor: str, copy: dict[tuple[Any, ...], Any], token: str | None = None) -> str | None:
    """Apply all changes after cursor to copy, which maps (table, key...) to a row. Return the next cursor, or None after status 410."""
    while True:
        status, page = get_request(node, f"changes?cursor={cursor}&limit=100000", token)
        if status == 410:
            return None
        if status != 200:
            raise RuntimeError(f"GET /changes returned status {status}: {page}")
        for change in page["changes"]:
            copy.pop((change["table"], *change["key"]), None)
            if change["after"] is not None:
                copy[(change["table"], *change["key"])] = change["after"]
        cursor = page["cursor"]
        if not page["has_more"]:
            return cursor
