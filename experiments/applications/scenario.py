"""The steps and checks that every application goes through. An item is its unit of content: a page, an issue, a post or a patient."""
import abc
import itertools
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from nodes import DATABASE, Node

USERS_PER_NODE = 4
ITEMS_PER_USER = 5


class User(abc.ABC):
    """A user who is logged in to one instance."""

    @abc.abstractmethod
    def create_item(self, title: str, text: str) -> str:
        """Return the ID of the new item."""

    @abc.abstractmethod
    def read_item(self, item_id: str) -> str: ...

    @abc.abstractmethod
    def edit_item(self, item_id: str, text: str) -> None: ...

    @abc.abstractmethod
    def delete_item(self, item_id: str) -> None: ...

    @abc.abstractmethod
    def add_comment(self, item_id: str, text: str) -> None: ...

    @abc.abstractmethod
    def list_comments(self, item_id: str) -> list[str]: ...

    @abc.abstractmethod
    def search_titles(self, word: str) -> list[str]: ...

    @abc.abstractmethod
    def browse_pages(self) -> None:
        """Request the application's lists, reports and administration pages."""


class Instance(abc.ABC):
    """An application's files and server on one node. The constructor writes its configuration."""

    setup_script = ""
    local_tables: Sequence[str] = ()
    policies: Mapping[str, str] = {}  # by "table.column"
    overlap_conflicts: Sequence[str] = ()  # as in sync_nodes, after both nodes edit one item

    def __init__(self, node: Node) -> None:
        self.node = node

    @abc.abstractmethod
    def install_schema(self) -> None: ...

    @abc.abstractmethod
    def start_server(self) -> None: ...

    @abc.abstractmethod
    def create_user(self, name: str) -> User: ...

    def run_maintenance(self) -> None:
        """Run the programs that an operator would schedule."""

    def list_database_errors(self) -> list[str]:
        """Return the SQL errors that the application logged without failing a request."""
        return []


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{description}: got {actual!r}, expected {expected!r}")


def set_policies(instance: Instance) -> None:
    if instance.setup_script:
        instance.node.run_command("sql", "--database", DATABASE, instance.setup_script)
    for table in instance.local_tables:
        instance.node.run_sql(f"DELETE FROM `{table}`")
        instance.node.run_sql(f"CALL mesh_set_local('{table}')")
    for qualified_column, policy in instance.policies.items():
        table, column = qualified_column.split(".")
        instance.node.run_sql(f"CALL mesh_set_policy('{table}', '{column}', '{policy}')")


def sync_nodes(server: Node, laptop: Node, expected_conflicts: Sequence[str] = ()) -> None:
    """Sync, and check that the nodes have equal rows, and exactly expected_conflicts, each as "KIND TABLE [COLUMN]"."""
    laptop.sync_with(server)
    server_rows, laptop_rows = server.read_replicated_rows(), laptop.read_replicated_rows()
    check_equal("tables that differ", [table for table in server_rows | laptop_rows if server_rows[table] != laptop_rows[table]], [])
    for node in server, laptop:
        conflicts = node.run_sql("SELECT CONCAT_WS(' ', kind, SUBSTRING_INDEX(table_name, '.', -1), column_name) FROM mesh_conflicts")
        check_equal(f"conflicts on {node.name}", sorted(conflict for [conflict] in conflicts), sorted(expected_conflicts))


def write_items(name: str, user: User, shared_item_id: str) -> list[tuple[str, str]]:
    """Do one user's work, and return the ID and text of each item that remains."""
    items = []
    for index in range(ITEMS_PER_USER):
        item_id = user.create_item(f"Item {name} {index}", f"draft {index} of {name}")
        items.append((item_id, f"revised keyword{name}x{index}"))
        user.edit_item(*items[-1])
    user.delete_item(items.pop(0)[0])
    user.add_comment(shared_item_id, f"comment of {name}")
    return items


def run_scenario(server: Instance, laptop: Instance) -> None:
    server.node.create_cluster()
    server.install_schema()
    set_policies(server)
    server.start_server()
    shared_item_id = server.create_user("founder").create_item("Shared", "first text")
    laptop.node.join_cluster(server.node)
    laptop.start_server()

    items: list[tuple[str, str]] = []
    comments: list[str] = []
    # The second round starts with the other node's keys in every table, which exposes numbering by MAX(id) + 1.
    for round_name in "a", "b":
        users = {name: instance.create_user(name) for instance in (server, laptop) for index in range(USERS_PER_NODE)
                 for name in [f"{instance.node.name}{round_name}{index}"]}
        with ThreadPoolExecutor(len(users)) as executor:
            items += itertools.chain(*executor.map(write_items, users, users.values(), itertools.repeat(shared_item_id)))
            comments += [f"comment of {name}" for name in users]
            readers = [users[f"{instance.node.name}{round_name}0"] for instance in (server, laptop)]
            for browsing in [executor.submit(reader.browse_pages) for reader in readers]:
                browsing.result()
        for instance in server, laptop:
            instance.run_maintenance()
            check_equal(f"database errors on {instance.node.name}", instance.list_database_errors(), [])
        sync_nodes(server.node, laptop.node)
        for reader in readers:
            for item_id, text in items:
                check_equal(f"text of item {item_id}", reader.read_item(item_id), text)
            check_equal("comments", sorted(reader.list_comments(shared_item_id)), sorted(comments))
            for name in users:
                check_equal("search result", reader.search_titles(f"keyword{name}x1"), [f"Item {name} 1"])

    # Each node edits an item that the other created.
    edited_item_ids = items[-1][0], items[0][0]
    for reader, item_id in zip(readers, edited_item_ids):
        reader.edit_item(item_id, "edited on the other node")
    sync_nodes(server.node, laptop.node)
    for reader, item_id in itertools.product(readers, edited_item_ids):
        check_equal(f"text of item {item_id}", reader.read_item(item_id), "edited on the other node")

    for index, reader in enumerate(readers):
        reader.edit_item(shared_item_id, f"overlapping edit {index}")
    sync_nodes(server.node, laptop.node, server.overlap_conflicts)
    check_equal("text of the shared item", readers[0].read_item(shared_item_id), readers[1].read_item(shared_item_id))
    for instance in server, laptop:
        check_equal(f"database errors on {instance.node.name}", instance.list_database_errors(), [])
        instance.node.run_command("verify")
