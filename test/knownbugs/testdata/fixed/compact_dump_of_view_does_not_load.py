"""A dump with --compact fails to load with error 1235 if a view of an earlier format or dump has a capturable name. The control omits --compact."""

import subprocess

from harness import IS_CONTROL, Node, create_cluster, report_result


def run_client(program: str, node: Node, *arguments: str, text: str | None = None) -> subprocess.CompletedProcess:
    command = [program, "--skip-ssl", "-h127.0.0.1", f"-P{node.sql_port}", "-uroot", f"-p{node.token}", *arguments]
    return subprocess.run(command, input=text, capture_output=True, text=True, timeout=60)


(source,) = create_cluster(1, "CREATE TABLE doses (amount INT)", "CREATE TABLE limits (maximum INT)", "CREATE DATABASE restored")
source.run_query("SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'")
source.run_query("CREATE VIEW overdoses AS SELECT amount FROM doses t WHERE EXISTS (SELECT 1 FROM limits t WHERE maximum < amount)")
dump = run_client("mariadb-dump", source, *([] if IS_CONTROL else ["--compact"]), "main")
dump.check_returncode()
load = run_client("mariadb", source, "restored", text=dump.stdout)
report_result(load.returncode == 0, "the dump loads", load.stderr[-200:])
