"""An HTTP client with the cookies of one user."""
import json
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Mapping
from typing import Any

from nodes import TIMEOUT_SECONDS


class HttpSession:
    def __init__(self, base_url: str) -> None:
        self.base_url = base_url
        self.headers: dict[str, str] = {}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())

    def send_request(self, method: str, path: str, body: str | None = None, content_type: str = "text/plain") -> str:
        request = urllib.request.Request(self.base_url + path, None if body is None else body.encode(),
                                         {"Content-Type": content_type, **self.headers}, method=method)
        try:
            with self.opener.open(request, timeout=TIMEOUT_SECONDS) as response:
                return str(response.read().decode(errors="replace"))
        except urllib.error.HTTPError as error:
            raise RuntimeError(f"{method} {request.full_url}: status {error.code}: {error.read(600).decode(errors='replace')}") from None

    def get_page(self, path: str) -> str:
        return self.send_request("GET", path)

    def post_form(self, path: str, fields: Mapping[str, object]) -> str:
        return self.send_request("POST", path, urllib.parse.urlencode(fields, doseq=True), "application/x-www-form-urlencoded")

    def send_json(self, method: str, path: str, body: object = None) -> Any:
        return json.loads(self.send_request(method, path, None if body is None else json.dumps(body), "application/json") or "null")
