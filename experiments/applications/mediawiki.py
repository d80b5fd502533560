"""Debian's MediaWiki, through its installer, Action API and special pages."""
import json
from pathlib import Path
from typing import Any

from http_session import HttpSession
from nodes import DATABASE, HOST, PASSWORD, SQL_USER, Node, run_program
from scenario import USERS_PER_NODE, Instance, User

PACKAGE_DIRECTORY = Path("/usr/share/mediawiki")
SPECIAL_PAGES = """RecentChanges AllPages Log ListUsers Statistics NewPages Watchlist Categories WantedPages LonelyPages DeadendPages
ShortPages AncientPages MostLinkedPages MostRevisions FewestRevisions UncategorizedPages UnusedTemplates WantedCategories ListRedirects
DoubleRedirects BrokenRedirects ActiveUsers BlockList ProtectedPages ListFiles Tags Random Preferences MediaStatistics MostCategories
Contributions/Founder WhatLinksHere/Shared RecentChangesLinked/Shared&showlinkedto=1 DeletedContributions/Servera0""".split()
LINKS = "\n[[Shared]] [[Category:Visits]]"


class MediaWikiUser(User):
    def __init__(self, node: Node, name: str) -> None:
        self.session = HttpSession(node.application_url)
        login_token = self.call_api("query", meta="tokens", type="login")["tokens"]["logintoken"]
        self.call_api("clientlogin", username=name, password=PASSWORD, logintoken=login_token, loginreturnurl=node.application_url)
        self.token = self.call_api("query", meta="tokens", **{"assert": "user"})["tokens"]["csrftoken"]

    def call_api(self, action: str, **parameters: object) -> Any:
        response = json.loads(self.session.post_form("/api.php", {"action": action, "format": "json", "formatversion": 2, **parameters}))
        if action not in response:
            raise RuntimeError(f"action {action} with {parameters}: {response}")
        return response[action]

    def create_item(self, title: str, text: str) -> str:
        return str(self.call_api("edit", title=title, text=text + LINKS, createonly=1, token=self.token)["pageid"])

    def read_texts(self, **selection: object) -> list[str]:
        pages = self.call_api("query", prop="revisions", rvprop="content", rvslots="main", **selection)["pages"]
        return [page["revisions"][0]["slots"]["main"]["content"].removesuffix(LINKS) for page in pages]

    def read_item(self, item_id: str) -> str:
        return self.read_texts(pageids=item_id)[0]

    def edit_item(self, item_id: str, text: str) -> None:
        self.call_api("edit", pageid=item_id, text=text + LINKS, token=self.token)

    def delete_item(self, item_id: str) -> None:
        self.call_api("delete", pageid=item_id, token=self.token)

    def add_comment(self, item_id: str, text: str) -> None:
        self.create_item(f"Talk:{item_id}/{text}", text)

    def list_comments(self, item_id: str) -> list[str]:
        return self.read_texts(generator="allpages", gapnamespace=1, gapprefix=f"{item_id}/", gaplimit=50)

    def search_titles(self, word: str) -> list[str]:
        return [page["title"] for page in self.call_api("query", list="search", srwhat="text", srsearch=word)["search"]]

    def browse_pages(self) -> None:
        for title in ["Shared", "Shared&action=history", "Shared&action=info", *(f"Special:{name}" for name in SPECIAL_PAGES)]:
            self.session.get_page(f"/index.php?title={title}")


class MediaWiki(Instance):
    local_tables = ["objectcache", "job", "module_deps", "l10n_cache", "querycache", "querycachetwo", "querycache_info"]
    policies = {
        **{f"site_stats.ss_{name}": "sum" for name in ["total_edits", "good_articles", "total_pages", "users", "images"]},
        **{f"category.cat_{name}": "sum" for name in ["pages", "subcats", "files"]},
        "user.user_editcount": "sum",
        "change_tag_def.ctd_count": "sum",
        "site_stats.ss_active_users": "max",
        "user.user_touched": "max",
        "page.page_touched": "max",
        "page.page_links_updated": "max",
        "watchlist.wl_notificationtimestamp": "latest",
    }
    overlap_conflicts = ["update page page_latest", "update page page_len", "update page page_is_new", *["unique searchindex"] * 2]

    def __init__(self, node: Node) -> None:
        super().__init__(node)
        self.error_log_path = node.directory / "database-errors.log"
        self.error_log_path.touch()
        settings_path = node.directory / "Settings.php"
        self.environment = {"MW_CONFIG_FILE": str(settings_path), "PHP_CLI_SERVER_WORKERS": str(USERS_PER_NODE)}
        # MediaWiki replaces a revision's generated key by MAX(id) + 1 unless it is the highest.
        variables = {"auto_increment_increment": 10, "auto_increment_offset": {"server": 1, "laptop": 2}[node.name],
                     "transaction_isolation": "READ-COMMITTED"}
        settings = {
            "Server": node.application_url, "ScriptPath": "", "Sitename": "Clinic", "SecretKey": PASSWORD * 4,
            "DBservers": [{"type": "mysql", "host": f"{HOST}:{node.sql_port}", "dbname": DATABASE, "user": SQL_USER, "password": PASSWORD,
                           "load": 1, "variables": variables}], "DBname": DATABASE,
            "DBerrorLog": str(self.error_log_path), "CacheDirectory": str(node.directory / "cache"), "ShowExceptionDetails": True,
            "EnableEmail": False, "Pingback": False, "UseInstantCommons": False,
        }
        settings_path.write_text("<?php\nwfLoadSkin('Vector');\n" +
                                 "".join(f"$wg{name} = json_decode('{json.dumps(value)}', true);\n" for name, value in settings.items()))

    def run_script(self, name: str, *arguments: str) -> None:
        run_program(["php", PACKAGE_DIRECTORY / "maintenance" / name, *arguments], environment=self.environment)

    def install_schema(self) -> None:
        run_program(["php", PACKAGE_DIRECTORY / "maintenance/install.php", "--dbserver", f"{HOST}:{self.node.sql_port}",
                     "--dbname", DATABASE, "--dbuser", SQL_USER, "--dbpass", PASSWORD, "--server", self.node.application_url,
                     "--confpath", self.node.directory, "--pass", PASSWORD, "Clinic", "Admin"])
        self.run_script("update.php", "--quick")

    def start_server(self) -> None:
        port = self.node.application_port
        self.node.start_server(["php", "-d", "opcache.enable_cli=1", "-S", f"{HOST}:{port}"], port, PACKAGE_DIRECTORY, self.environment)

    def create_user(self, name: str) -> User:
        self.run_script("createAndPromote.php", "--sysop", name, PASSWORD)
        return MediaWikiUser(self.node, name)

    def run_maintenance(self) -> None:
        self.run_script("runJobs.php")

    def list_database_errors(self) -> list[str]:
        return self.error_log_path.read_text(errors="replace").splitlines()
