"""COM_RESET_CONNECTION gives a pool a new session, and a resolution never discards a version that arrived after the listing.

A pool has one connection, and resets it between application users. Ada lists an allergy conflict. Bo then records 'penicillin' in that cell. Ada chooses the other version.
The node takes Bo's commit for one of Ada's session, accepts the resolution, and discards his value. The control opens a new connection instead of each reset.
"""

import json

from harness import Connection, IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, NULL)")
laptop.run_query("UPDATE patients SET allergy = 'pollen'")
server.run_query("UPDATE patients SET allergy = 'none'")
sync_nodes(laptop, server)
pooled_connection = server.open_connection()


def acquire_connection(user: str) -> Connection:
    connection = server.open_connection() if IS_CONTROL else pooled_connection
    connection.write_packet(b"\x1f", 0)  # COM_RESET_CONNECTION
    connection.read_packet()
    connection.run_query(f"SET mesh_user = '{user}'")
    return connection


conflict_id, detail = acquire_connection("ada").run_query("SELECT id, detail FROM mesh_conflicts")[0]
version_id = next(version["id"] for version in json.loads(detail)["versions"] if "pollen" in repr(version))
acquire_connection("bo").run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
try:
    outcome = acquire_connection("ada").run_query(f"CALL mesh_resolve('{conflict_id}', 'choose', '{version_id}')")
except SqlError as error:
    outcome = error
allergy = server.get_value("SELECT allergy FROM patients")
report_result(allergy == "penicillin", "a refusal, and allergy='penicillin'", f"allergy={allergy!r}, outcome={outcome}")
