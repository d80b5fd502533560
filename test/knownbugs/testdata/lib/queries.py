"""Statements that can be refused, conflicts, and LOAD DATA LOCAL."""

import hashlib
from typing import Any

from harness import Connection, Node, SqlError, print_line

PHOTOS_TABLE = "CREATE TABLE photos (id INT PRIMARY KEY, caption VARCHAR(80), image LONGBLOB COMMENT 'mesh:merge=lazy')"
CLIENT_LOCAL_FILES = 0x80


def try_statement(node: Node | Connection, statement: str) -> Any:
    """Return the result of statement, or its SqlError."""
    try:
        return node.run_query(statement)
    except SqlError as error:
        print_line(f"refused: {statement[:200]}: {error}")
        return error


def get_error_code(node: Node | Connection, statement: str) -> int | None:
    """Run statement, and return None if it succeeds."""
    result = try_statement(node, statement)
    return result.args[0] if isinstance(result, SqlError) else None


def try_statements(node: Node, *statements: str) -> None:
    """Run statements up to the first that is refused."""
    for statement in statements:
        if isinstance(try_statement(node, statement), SqlError):
            return


def list_conflicts(node: Node) -> list[list[str]]:
    return node.run_query("SELECT kind, table_name, row_key FROM mesh_conflicts ORDER BY 1, 2, 3")


def count_conflicts(node: Node) -> int:
    return int(node.get_value("SELECT COUNT(*) FROM mesh_conflicts"))


def get_conflict_id(node: Node, condition: str = "TRUE") -> str:
    return node.get_value(f"SELECT * FROM mesh_conflicts WHERE {condition}")


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


class LoadDataConnection(Connection):
    """A connection that announces CLIENT_LOCAL_FILES."""

    def write_packet(self, payload: bytes, sequence: int) -> None:
        if sequence == 1:  # the handshake response
            payload = bytes([payload[0] | CLIENT_LOCAL_FILES]) + payload[1:]
        super().write_packet(payload, sequence)

    def load_data(self, statement: str, content: bytes) -> int | None:
        """Run statement with content as the client's file, and return the affected row count."""
        self.write_packet(b"\x03" + statement.encode(), 0)
        if self.read_packet()[0] != 0xFB:
            raise RuntimeError(f"the server requested no file for {statement}")
        self.write_packet(content, 2)
        self.write_packet(b"", 3)
        return self.read_length(self.read_packet(), 1)[0]
