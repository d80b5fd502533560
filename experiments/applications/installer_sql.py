"""The installer SQL of OpenMRS and Open Hospital, through the mariadb client, and their generated keys through JDBC."""
import itertools
from pathlib import Path

from nodes import DATABASE, HOST, PASSWORD, SQL_USER, Node, run_program
from scenario import check_equal, sync_nodes

JDBC_DRIVER = "/usr/share/java/mariadb-java-client.jar"
KEYS_PER_JAVA_RUN = 10


def load_script(server: Node, script_path: Path) -> None:
    run_program(["mariadb", "--no-defaults", "--local-infile", "--abort-source-on-error", f"--host={HOST}", f"--port={server.sql_port}",
                 f"--user={SQL_USER}", f"--password={PASSWORD}", DATABASE], script_path.parent, input_text=script_path.read_text())


def check_generated_keys(server: Node, laptop: Node, insert_statement: str, key_query: str) -> None:
    laptop.join_cluster(server)
    keys: list[int] = []
    for node, uses_server_statements in itertools.product((server, laptop), ("false", "true")):
        url = f"jdbc:mariadb://{HOST}:{node.sql_port}/{DATABASE}?user={SQL_USER}&password={PASSWORD}&allowPublicKeyRetrieval=true"
        output = run_program(["java", "-cp", JDBC_DRIVER, Path(__file__).with_name("GeneratedKeys.java"),
                              f"{url}&useServerPrepStmts={uses_server_statements}", insert_statement])
        check_equal("number of generated keys", len(output.split()), KEYS_PER_JAVA_RUN)
        keys += map(int, output.split())
    sync_nodes(server, laptop)
    check_equal("stored keys", sorted(int(key) for [key] in server.run_sql(key_query)), sorted(keys))


def load_openmrs(server: Node, laptop: Node, checkout: Path) -> None:
    server.create_cluster()
    load_script(server, checkout / "maven-plugin/src/main/resources/openmrs-platform.sql")
    check_generated_keys(server, laptop, "INSERT INTO person (gender, date_created, uuid) VALUES ('jdbc', NOW(), UUID())",
                         "SELECT person_id FROM person WHERE gender = 'jdbc'")


def load_open_hospital(server: Node, laptop: Node, checkout: Path) -> None:
    server.create_cluster("CHARACTER SET utf8")  # as in its step_00_create_database.sql
    load_script(server, checkout / "sql/create_all_demo.sql")
    check_generated_keys(server, laptop, "INSERT INTO OH_PATIENT (PAT_FNAME, PAT_SNAME, PAT_SEX, PAT_CITY) VALUES ('jdbc', '', 'F', '')",
                         "SELECT PAT_ID FROM OH_PATIENT WHERE PAT_FNAME = 'jdbc'")
