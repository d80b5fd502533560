"""Decides whether a recorded fault explains an error. Any other error is a violation of `valid_requests`."""
import re
from typing import Callable, Optional

from audit_record import MAX_AS_OF_AGE_SECONDS, Entry

# How long the effects of a fault can outlast it: an idle connection fails at its next use, and a link has to be dialled again.
RECOVERY_SECONDS = 15
# The clients cause these among themselves. `mesh_fetch_row` can name a deleted patient.
CONTENTION_ERRORS = re.compile(r"^(1213|1205) |^1062 .*counters\.PRIMARY|no such row: table patients")


class ErrorJudge:
    def __init__(self, entries: dict[str, list[Entry]], scopes: dict[str, Optional[str]]) -> None:
        self.faults, self.cuts, self.disk_faults, self.damage = entries["fault"], entries["cut"], entries["disk"], entries["damage"]
        self.collections = [entry for entry in entries["http"] if entry["path"] == "gc"]
        self.commit_starts = {entry.get("commit"): entry["start"] for entry in entries["transaction"]}
        self.scopes, self.load_start = scopes, min((entry["end"] for entry in entries["load"]), default=0)
        # The first pattern that matches an error has the condition under which the manual allows it.
        self.rules: list[tuple[str, Callable[[Entry], bool]]] = [
            (r"^2013 |is shutting down", lambda request: request["end"] < self.load_start or self.is_restarting(request)),
            (r"^1194 |'code': 'damaged'", lambda request: self.is_restarting(request, "damage")),
            ("the node is not ready", lambda request: self.is_restarting(request) or self.can_lack_commits(request)),
            ("it was restored or has lost writes", self.can_lack_commits),
            ("a state sync or the download of a scope", lambda request: bool(scopes[request["node"]]) or self.may_need_state_sync(request)),
            (r"^410 |no longer has that state", lambda request: self.has_collected(request) or self.can_lack_commits(request)),
            (r"^1180 |mesh_fetch_row needs a link|the link to \w+ has ended|but its download failed", self.can_lack_link),
            ("lazy value .* is not available", self.can_lack_value),
            # The link of a scoped node can replace the base that its bundle answers, and a cut can leave a server behind that base.
            ("^409 .*has downloaded commits that this node lacks", self.concerns_scope),
            ("^400 .*did not know this node as a member", self.has_joined_again),
            ("commit is no longer retained", self.is_reverted_commit_collected),
            ("^409 .*apply a bundle from this node", lambda request: self.has_disk_fault(request) or self.concerns_scope(request)),
        ]

    def is_explained(self, request: Entry, error: str) -> bool:
        condition = next((condition for pattern, condition in self.rules if re.search(pattern, error)), None)
        return bool(CONTENTION_ERRORS.search(error) or condition and condition(request))

    @staticmethod
    def overlaps(request: Entry, faults: list[Entry]) -> bool:
        return any(fault["start"] <= request["end"] and request["start"] <= fault["end"] + RECOVERY_SECONDS for fault in faults)

    def is_restarting(self, request: Entry, kind: str = "") -> bool:
        faults = [fault for fault in self.faults if fault["kind"] not in ("pause", "partition") and kind in ("", fault["kind"])]
        return self.overlaps(request, [fault for fault in faults if fault["node"] == request["node"] or fault["kind"] == "kill_all"])

    def has_disk_fault(self, request: Entry) -> bool:
        return any(fault["end"] < request["end"] for fault in self.disk_faults)

    def can_lack_commits(self, request: Entry) -> bool:
        """A peer can report the loss at any time after the fault."""
        return any(fault["node"] == request["node"] and fault["end"] < request["end"] for fault in self.disk_faults)

    def has_collected(self, request: Entry) -> bool:
        return any(entry["node"] == request["node"] and entry["start"] < request["end"] for entry in self.collections)

    def may_need_state_sync(self, request: Entry) -> bool:
        """The first copy is a state sync too, and AS OF can name a time before it."""
        return (request["end"] < self.load_start + MAX_AS_OF_AGE_SECONDS or self.has_disk_fault(request)
                or any(entry["start"] < request["end"] for entry in self.collections))

    def has_joined_again(self, request: Entry) -> bool:
        return any((fault["node"], fault["kind"]) == (request["node"], "empty") and fault["end"] < request["end"]
                   for fault in self.disk_faults)

    def is_reverted_commit_collected(self, request: Entry) -> bool:
        """Return whether a `gc` that the load had chosen before it knew of the commit was old enough to remove it."""
        start = self.commit_starts[request["parameters"][0]]
        return any(entry["start"] < request["end"] and int(entry["body"]["older_than"][:-1]) <= entry["end"] - start
                   for entry in self.collections)

    def can_lack_value(self, request: Entry) -> bool:
        return self.has_disk_fault(request) or self.overlaps(request, self.faults + self.cuts)

    def can_lack_link(self, request: Entry) -> bool:
        return self.overlaps(request, [fault for fault in self.faults + self.cuts if fault["node"] == request["node"]
                                       or fault["node"].startswith("server") or fault.get("kind") == "kill_all"])

    def concerns_scope(self, request: Entry) -> bool:
        return any(scope and name in (request["node"] + request["path"] + str(request["response"])) for name, scope in self.scopes.items())

    def has_damaged_value(self, request: Entry) -> bool:
        return any(entry["node"] == request["node"] and entry["end"] < request["end"] and entry["file"].startswith("values/")
                   for entry in self.damage)
