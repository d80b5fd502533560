#!/usr/bin/env python3
"""Compares rules for reading a `latest` or `max` cell that has undo records and the copies of old reverts; see journal/undo-records.md.

Usage: model.py [HISTORY_COUNT]. Three nodes write and revert one cell. Each upgrades at a random step, and an old node receives nothing
from a new one. The oracle replays all requests in their true causal order. The model omits deletions, branches, collisions, collection
and erasure.
"""

import collections
import random
import sys
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Write:
    id: int  # also its clock
    value: int
    seen_ids: frozenset[int] | None  # the cell's items that its author saw; None in an old write

    @property
    def is_old(self) -> bool:
        return self.seen_ids is None


@dataclass(frozen=True)
class Undo:
    """A revert's record of what its target replaced. An old one stands for the copies that an old revert wrote, and can be superseded."""

    id: int
    target_id: int
    carried: frozenset["Write | Undo"]
    is_old: bool


Item = Write | Undo


@dataclass(frozen=True)
class Rules:
    # An old copy counts as an undo of the write that its marks name. Otherwise it is only the write of its origin.
    reads_copy_as_undo: bool = False
    # An old copy inherits the marks of the copies that it repeats. Otherwise it holds only their values.
    inherits_marks: bool = False
    # Under max, a greater candidate that an old write may or may not have seen is a conflict. Otherwise that write hides it.
    reports_unknown_order: bool = False


@dataclass
class Node:
    is_old: bool = True
    known_ids: frozenset[int] = frozenset()


@dataclass
class History:
    policy: str
    rules: Rules
    items: dict[int, Item] = field(default_factory=dict)
    superseded: dict[int, frozenset[Item]] = field(default_factory=dict)
    ancestor_ids: dict[int, frozenset[int]] = field(default_factory=dict)

    def get_register(self, node: Node) -> set[Item]:
        return {self.items[known] for known in node.known_ids}.difference(*(self.superseded[known] for known in node.known_ids))

    def add_commit(self, node: Node, item: Item, superseded: set[Item]) -> None:
        self.items[item.id], self.superseded[item.id], self.ancestor_ids[item.id] = item, frozenset(superseded), node.known_ids
        node.known_ids |= {item.id}

    def update_cell(self, node: Node, value: int) -> None:
        register = self.get_register(node)
        candidates = [item for item in expand_items(register) if isinstance(item, Write)]
        seen_ids = frozenset(item.id for item in expand_items(register)).union(*(write.seen_ids or () for write in candidates))
        superseded = {item for item in register if isinstance(item, Write) or node.is_old}
        self.add_commit(node, Write(len(self.items), value, None if node.is_old else seen_ids), superseded)

    def revert_commit(self, node: Node, target_id: int) -> None:
        carried = self.superseded[target_id]
        if node.is_old and not self.rules.inherits_marks:
            carried = frozenset(item for item in expand_items(set(carried)) if isinstance(item, Write))
        superseded = self.get_register(node) & {self.items[target_id]} if node.is_old else set()
        self.add_commit(node, Undo(len(self.items), target_id, carried, node.is_old), superseded)

    def read_cell(self, node: Node) -> tuple[int | None, bool]:
        """Returns the value by the new rules, and whether a conflict is open."""
        register = self.get_register(node)
        items = expand_items(register)
        undos = [item for item in items if isinstance(item, Undo) and (self.rules.reads_copy_as_undo or not item.is_old)]
        active = [item for item in items if isinstance(item, Write) and is_active(item.id, undos)]
        if not active:
            return None, True
        if self.policy == "latest":
            return max(active, key=lambda write: write.id).value, False
        unseen = [write for write in active if not any(write.id in (other.seen_ids or ()) for other in active)]
        certain = [write for write in unseen if write in register or not any(self.may_have_seen(other, write) for other in active)]
        value = max(write.value for write in certain)
        return value, self.rules.reports_unknown_order and any(write.value > value for write in unseen)

    def may_have_seen(self, later: Write, carried: Write) -> bool:
        """Reports whether later is or has seen an old item that can have superseded carried. No old item has seen a new one."""
        items = [self.items[seen] for seen in later.seen_ids or ()] + [later]
        return carried.is_old and any(item.is_old and item.id > carried.id for item in items)

    def compute_expected(self, node: Node) -> int:
        items = [self.items[known] for known in node.known_ids]
        undos = [item for item in items if isinstance(item, Undo)]
        active = [item for item in items if isinstance(item, Write) and is_active(item.id, undos)]
        last = [write for write in active if not any(write.id in self.ancestor_ids[other.id] for other in active)]
        return max(last, key=lambda write: write.id if self.policy == "latest" else write.value).value


def expand_items(items: set[Item]) -> set[Item]:
    """Returns items with all that they carry."""
    return items.union(*(expand_items(set(item.carried)) for item in items if isinstance(item, Undo)))


def is_active(item_id: int, undos: list[Undo]) -> bool:
    return not any(undo.target_id == item_id and is_active(undo.id, undos) for undo in undos)


def run_history(seed: int, policy: str, rules: Rules) -> str:
    """Returns the worst outcome among the states that have an undo record. Any other cell keeps the old rules."""
    generator, history, nodes = random.Random(seed), History(policy, rules), [Node() for _ in range(3)]
    history.update_cell(nodes[0], 0)
    for node in nodes:
        node.known_ids = frozenset({0})
    outcome = "exact"
    for action in generator.choices(["update", "revert", "sync", "upgrade"], [5, 4, 4, 2], k=30):
        node, sender = generator.sample(nodes, 2)
        undos = [item for known in node.known_ids if isinstance(item := history.items[known], Undo)]
        target_ids = [known for known in sorted(node.known_ids - {0}) if is_active(known, undos)]
        if action == "update":
            history.update_cell(node, generator.randint(1, 10**6))
        elif action == "revert" and target_ids:
            history.revert_commit(node, generator.choice(target_ids[-4:]))
        elif action == "sync" and (sender.is_old or not node.is_old):
            node.known_ids |= sender.known_ids
        elif action == "upgrade":
            node.is_old = False
        if any(isinstance(item, Undo) and not item.is_old for item in history.get_register(node)):
            value, has_conflict = history.read_cell(node)
            if has_conflict:
                outcome = "conflict"
            elif value != history.compute_expected(node):
                return "silently wrong"
    return outcome


def main() -> None:
    history_count = int(sys.argv[1]) if len(sys.argv) > 1 else 5000
    for rules in Rules(), Rules(True), Rules(True, True), Rules(True, False, True), Rules(True, True, True):
        for policy in "latest", "max":
            print(rules, policy, dict(collections.Counter(run_history(seed, policy, rules) for seed in range(history_count))))


if __name__ == "__main__":
    main()
