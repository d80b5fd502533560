"""A server with the scopes north (clinic 1) and south (clinic 2). Each value of south contains SOUTH."""

import re
from typing import NoReturn

from harness import Node, report_result
from nodes import Server, join_scoped_node, run_checked
from queries import try_statement


def create_patient_server(*statements: str) -> Node:
    """Return a server with patient 1 in the scope north and patient 2 outside it, after statements."""
    server = Server("server")
    server.commit_statements(
        "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(40), chart VARCHAR(40) UNIQUE)",
        "INSERT INTO patients VALUES (1, 1, 'north name', 'north chart'), (2, 2, 'SOUTH name', 'SOUTH chart')",
        "CALL mesh_set_scope_root('patients', 'clinic')",
        "CALL mesh_set_scope('north', '[1]')",
        *statements,
    )
    return server


def create_clinic_server(*statements: str) -> Node:
    """Return the server of create_patient_server with a visit of each patient and the scope south, after statements."""
    return create_patient_server(
        "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), dose INT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)",
        "INSERT INTO visits VALUES (10, 1, 'north note', 5), (20, 2, 'SOUTH note', 6)",
        "CALL mesh_set_scope('south', '[2]')",
        *statements,
    )


def create_north_laptop(server: Node) -> Node:
    return join_scoped_node("laptop", server, "north")


def read_all_text(node: Node, *tables: str) -> str:
    """Return the rows of tables and the details of all conflicts, as one string."""
    return repr([try_statement(node, f"SELECT * FROM {table}") for table in tables]) + run_checked(node, "conflicts", "--json")


def assert_no_south_value(laptop: Node, *tables: str) -> NoReturn:
    """Exit with status 1 if tables or the conflicts on laptop have a value that contains SOUTH, and 0 otherwise."""
    values = sorted(set(re.findall(r"SOUTH[ a-z]*", read_all_text(laptop, *tables))))
    report_result(not values, f"south_values=[] on {laptop.name}", f"south_values={values}")
