"""Debian's Redmine, through its migrations, REST API and pages."""
import base64
import json
import re
import shutil
import threading

from http_session import HttpSession
from nodes import DATABASE, HOST, PASSWORD, SQL_USER, Node, run_program
from scenario import Instance, User

PACKAGE_DIRECTORY = "/usr/share/redmine"
PAGES = """/ /my/page /my/account /projects /activity /issues /issues?set_filter=1&group_by=author&t[]=spent_hours&sort=last_updated_by
/issues.csv /time_entries /time_entries/report?criteria[]=user&columns=month /news /users /groups /roles /trackers /workflows
/admin/projects /admin/info /projects/clinic /projects/clinic/issues/gantt /projects/clinic/issues/calendar
/projects/clinic/issues/report /projects/clinic/roadmap /projects/clinic/settings /projects/clinic/issues/new""".split()
COMMENT_LOCK = threading.Lock()
INITIAL_DATA = f"""
Setting.rest_api_enabled = '1'
Setting.notified_events = []
User.find_by_login('admin').update!(password: '{PASSWORD}', must_change_passwd: false)
Project.create!(name: 'Clinic', identifier: 'clinic')
TimeEntryActivity.first.update!(is_default: true)
"""


class RedmineUser(User):
    def __init__(self, node: Node, name: str) -> None:
        self.session = HttpSession(node.application_url)
        token = re.findall(r'name="csrf-token" content="([^"]+)"', self.session.get_page("/login"))[0]
        self.session.post_form("/login", {"username": name, "password": PASSWORD, "authenticity_token": token})
        self.api_session = HttpSession(node.application_url)
        self.api_session.headers["Authorization"] = "Basic " + base64.b64encode(f"{name}:{PASSWORD}".encode()).decode()

    def create_item(self, title: str, text: str) -> str:
        issue = {"project_id": "clinic", "subject": title, "description": text}
        return str(self.api_session.send_json("POST", "/issues.json", {"issue": issue})["issue"]["id"])

    def read_item(self, item_id: str) -> str:
        return str(self.api_session.send_json("GET", f"/issues/{item_id}.json")["issue"]["description"])

    def edit_item(self, item_id: str, text: str) -> None:
        self.api_session.send_json("PUT", f"/issues/{item_id}.json", {"issue": {"description": text}})
        self.api_session.send_json("POST", "/time_entries.json", {"time_entry": {"issue_id": item_id, "hours": 1}})

    def delete_item(self, item_id: str) -> None:
        self.api_session.send_json("DELETE", f"/issues/{item_id}.json")

    def add_comment(self, item_id: str, text: str) -> None:
        # Redmine's optimistic locking refuses one of two simultaneous updates of an issue, on any database.
        with COMMENT_LOCK:
            self.api_session.send_json("PUT", f"/issues/{item_id}.json", {"issue": {"notes": text}})

    def list_comments(self, item_id: str) -> list[str]:
        issue = self.api_session.send_json("GET", f"/issues/{item_id}.json?include=journals")["issue"]
        return [journal["notes"] for journal in issue["journals"]]

    def search_titles(self, word: str) -> list[str]:
        return [result["title"].split(": ")[1] for result in self.api_session.send_json("GET", f"/search.json?q={word}")["results"]]

    def browse_pages(self) -> None:
        for path in PAGES:
            if 'id="login-form"' in self.session.get_page(path):
                raise AssertionError(f"GET {path} returned the login form")


class Redmine(Instance):
    policies = {
        "issues.lock_version": "sum",
        "issues.updated_on": "max",
        "users.last_login_on": "max",
    }
    overlap_conflicts = ["update issues description"]

    def __init__(self, node: Node) -> None:
        super().__init__(node)
        # Debian's instances are in /etc and /var, so each of these is in a copy.
        self.directory = node.directory / "redmine"
        shutil.copytree(PACKAGE_DIRECTORY, self.directory, ignore=shutil.ignore_patterns("instances", "database.yml"),
                        ignore_dangling_symlinks=True)
        for name in "config", "log", "tmp", "files":
            (self.directory / "instances/default" / name).mkdir(parents=True)
        config_directory = self.directory / "instances/default/config"
        (config_directory / "secret_key.txt").write_text(PASSWORD * 4)
        (config_directory / "configuration.yml").write_text("production:\n  email_delivery:\n    delivery_method: :test\n")
        (config_directory / "database.yml").write_text(json.dumps({"production": {
            "adapter": "mysql2", "host": HOST, "port": node.sql_port, "database": DATABASE, "username": SQL_USER, "password": PASSWORD,
            "encoding": "utf8mb4", "pool": 10}}))
        (self.directory / "Gemfile.local").write_text("gem 'mysql2'\ngem 'webrick'\n")

    def install_schema(self) -> None:
        run_program(["ruby", "bin/rake", "db:migrate"], self.directory)
        run_program(["ruby", "bin/rake", "redmine:load_default_data"], self.directory, {"REDMINE_LANG": "en"})
        run_program(["ruby", "bin/rails", "runner", INITIAL_DATA], self.directory)

    def start_server(self) -> None:
        port = self.node.application_port
        self.node.start_server(["ruby", "bin/rails", "server", "-u", "webrick", "-b", HOST, "-p", str(port)], port, self.directory)

    def create_user(self, name: str) -> User:
        RedmineUser(self.node, "admin").api_session.send_json("POST", "/users.json", {"user": {
            "login": name, "password": PASSWORD, "firstname": name, "lastname": "User", "mail": f"{name}@clinic.example", "admin": True}})
        return RedmineUser(self.node, name)
