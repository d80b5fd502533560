#!/usr/bin/env python3
"""Run unmodified applications on a server and a laptop. See README.md."""
import argparse
import contextlib
import itertools
import signal
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from django_project import Django
from installer_sql import load_open_hospital, load_openmrs
from mediawiki import MediaWiki
from nodes import Node
from redmine import Redmine
from scenario import run_scenario
from wordpress import WordPress


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=parse_path, help="the meshdb executable")
    parser.add_argument("output_directory", type=parse_path, help="a new directory for data and logs")
    parser.add_argument("--first-port", type=int, default=22000, help="each application uses the next 8 loopback ports")
    for name in "mediawiki", "redmine", "wordpress":
        parser.add_argument(f"--{name}", action="store_true", help="run Debian's package")
    parser.add_argument("--django", type=parse_path, metavar="PYTHON", help="an interpreter with Django 5 and mysqlclient")
    parser.add_argument("--openmrs", type=parse_path, metavar="DIRECTORY", help="a checkout of openmrs/openmrs-sdk")
    parser.add_argument("--open-hospital", type=parse_path, metavar="DIRECTORY", help="a checkout of informatici/openhospital-core")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the servers are stopped
    runs: dict[str, Callable[[Node, Node], None]] = {
        "mediawiki": lambda server, laptop: run_scenario(MediaWiki(server), MediaWiki(laptop)),
        "redmine": lambda server, laptop: run_scenario(Redmine(server), Redmine(laptop)),
        "wordpress": lambda server, laptop: run_scenario(WordPress(server), WordPress(laptop)),
        "django": lambda server, laptop: run_scenario(Django(server, arguments.django), Django(laptop, arguments.django)),
        "openmrs": lambda server, laptop: load_openmrs(server, laptop, arguments.openmrs),
        "open_hospital": lambda server, laptop: load_open_hospital(server, laptop, arguments.open_hospital),
    }
    selected_names = [name for name in runs if getattr(arguments, name)]
    if not selected_names:
        sys.exit("no application is selected; see --help")
    ports = itertools.count(arguments.first_port)
    failure_count = 0
    for name in selected_names:
        start_time = time.monotonic()
        try:
            with contextlib.ExitStack() as processes:
                runs[name](*(Node(node_name, arguments.binary, arguments.output_directory / name, ports, processes)
                             for node_name in ("server", "laptop")))
            print(f"{name}: passed in {time.monotonic() - start_time:.0f} s", flush=True)
        except Exception:
            failure_count += 1
            print(f"{name}: failed\n{traceback.format_exc()}", flush=True)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
