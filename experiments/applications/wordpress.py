"""Debian's WordPress, through its installer, REST API and administration pages."""
import json
from typing import Any

from http_session import HttpSession
from nodes import DATABASE, HOST, PASSWORD, SQL_USER, Node, run_program
from scenario import USERS_PER_NODE, Instance, User

PACKAGE_DIRECTORY = "/usr/share/wordpress"
PAGES = """/ /?s=revised /?cat=1 /?feed=rss2 /?feed=comments-rss2 /wp-admin/index.php /wp-admin/edit.php /wp-admin/edit.php?post_type=page
/wp-admin/post-new.php /wp-admin/edit-comments.php /wp-admin/upload.php /wp-admin/users.php /wp-admin/profile.php
/wp-admin/edit-tags.php?taxonomy=category /wp-admin/options-general.php /wp-admin/export.php?download=true""".split()


class WordPressUser(User):
    def __init__(self, node: Node, name: str) -> None:
        self.session = HttpSession(node.application_url)
        self.session.post_form("/wp-login.php", {"log": name, "pwd": PASSWORD})
        self.session.headers["X-WP-Nonce"] = self.session.get_page("/wp-admin/admin-ajax.php?action=rest-nonce")

    def call_api(self, method: str, route: str, body: object = None) -> Any:
        return self.session.send_json(method, f"/index.php?rest_route=/wp/v2/{route}&context=edit", body)

    def create_item(self, title: str, text: str) -> str:
        return str(self.call_api("POST", "posts", {"title": title, "content": text, "status": "publish"})["id"])

    def read_item(self, item_id: str) -> str:
        return str(self.call_api("GET", f"posts/{item_id}")["content"]["raw"])

    def edit_item(self, item_id: str, text: str) -> None:
        self.call_api("POST", f"posts/{item_id}", {"content": text})

    def delete_item(self, item_id: str) -> None:
        self.call_api("DELETE", f"posts/{item_id}&force=true")

    def add_comment(self, item_id: str, text: str) -> None:
        self.call_api("POST", "comments", {"post": item_id, "content": text})

    def list_comments(self, item_id: str) -> list[str]:
        return [comment["content"]["raw"] for comment in self.call_api("GET", f"comments&post={item_id}&per_page=100")]

    def search_titles(self, word: str) -> list[str]:
        return [post["title"]["raw"] for post in self.call_api("GET", f"posts&search={word}")]

    def browse_pages(self) -> None:
        for path in PAGES:
            self.session.get_page(path)


class WordPress(Instance):
    # Each node inserts an option at its first use. With the name as the primary key, two such inserts are one row.
    setup_script = """
        CREATE TEMPORARY TABLE saved_options AS SELECT * FROM wp_options;
        DELETE FROM wp_options;
        ALTER TABLE wp_options ADD UNIQUE (option_id), DROP PRIMARY KEY, ADD PRIMARY KEY (option_name);
        INSERT INTO wp_options SELECT * FROM saved_options;
    """
    policies = {
        "wp_options.option_id": "latest",
        "wp_options.option_value": "latest",
        "wp_usermeta.meta_value": "latest",
        "wp_posts.comment_count": "sum",
        "wp_term_taxonomy.count": "sum",
        "wp_posts.post_modified": "max",
        "wp_posts.post_modified_gmt": "max",
    }
    overlap_conflicts = ["update wp_posts post_content"]

    def __init__(self, node: Node) -> None:
        super().__init__(node)
        self.is_started = False
        self.error_log_path = node.directory / "errors.log"
        self.error_log_path.touch()
        # Debian's wp-config.php reads /etc/wordpress, so each instance is a copy with its own.
        self.directory = node.directory / "wordpress"
        run_program(["cp", "--recursive", "--dereference", PACKAGE_DIRECTORY, self.directory])
        constants = {
            "DB_HOST": f"{HOST}:{node.sql_port}", "DB_NAME": DATABASE, "DB_USER": SQL_USER, "DB_PASSWORD": PASSWORD, "DB_CHARSET": "utf8",
            "WP_HOME": node.application_url, "WP_SITEURL": node.application_url,
            "DISABLE_WP_CRON": True, "AUTOMATIC_UPDATER_DISABLED": True, "WP_HTTP_BLOCK_EXTERNAL": True,
            **{f"{scheme}_{kind}": PASSWORD + scheme + kind for scheme in ["AUTH", "SECURE_AUTH", "LOGGED_IN", "NONCE"]
               for kind in ["KEY", "SALT"]},
        }
        (self.directory / "wp-config.php").write_text(
            "<?php\n" + "".join(f"define('{name}', {json.dumps(value)});\n" for name, value in constants.items()) +
            "$table_prefix = 'wp_';\n"
            "require_once ABSPATH . 'wp-includes/plugin.php';\n"
            "add_filter('pre_wp_mail', fn() => true);\n"
            "add_filter('pre_http_request', fn() => new WP_Error('disabled', 'Outgoing requests are disabled.'));\n"
            "require_once ABSPATH . 'wp-settings.php';\n")

    def install_schema(self) -> None:
        self.start_server()
        HttpSession(self.node.application_url).post_form("/wp-admin/install.php?step=2", {
            "weblog_title": "Clinic", "user_name": "admin", "admin_password": PASSWORD, "admin_password2": PASSWORD,
            "admin_email": "admin@clinic.example", "blog_public": 0})

    def start_server(self) -> None:
        if not self.is_started:
            port = self.node.application_port
            self.node.start_server(["php", "-d", "opcache.enable_cli=1", "-d", f"error_log={self.error_log_path}", "-S", f"{HOST}:{port}"],
                                   port, self.directory, {"PHP_CLI_SERVER_WORKERS": str(USERS_PER_NODE)})
            self.is_started = True

    def create_user(self, name: str) -> User:
        WordPressUser(self.node, "admin").call_api("POST", "users", {
            "username": name, "password": PASSWORD, "email": f"{name}@clinic.example", "roles": ["administrator"]})
        return WordPressUser(self.node, name)

    def list_database_errors(self) -> list[str]:
        return [line for line in self.error_log_path.read_text(errors="replace").splitlines() if "database error" in line]
