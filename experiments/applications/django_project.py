"""A new Django project with its own user model, through its migrations and administration site."""
import re
from pathlib import Path

from http_session import HttpSession
from nodes import DATABASE, HOST, PASSWORD, SQL_USER, Node, run_program
from scenario import Instance, User

PATIENTS = "/admin/clinic/patient/"
NOTES = "/admin/clinic/note/"


class DjangoUser(User):
    def __init__(self, node: Node, name: str) -> None:
        self.session = HttpSession(node.application_url)
        self.submit_form("/admin/login/?next=/admin/", username=name, password=PASSWORD)

    def submit_form(self, path: str, **fields: str) -> str:
        token = re.findall(r'name="csrfmiddlewaretoken" value="([^"]+)"', self.session.get_page(path))[0]
        page = self.session.post_form(path, {"csrfmiddlewaretoken": token, **fields})
        if 'class="errornote"' in page:
            raise RuntimeError(f"POST {path}: the form refused {fields}")
        return page

    def list_link_texts(self, path: str) -> list[str]:
        return re.findall(r'/change/[^"]*">([^<]+)</a>', self.session.get_page(path))

    def create_item(self, title: str, text: str) -> str:
        return str(re.findall(r"/(\d+)/history/", self.submit_form(f"{PATIENTS}add/", name=title, summary=text, _continue="1"))[0])

    def read_item(self, item_id: str) -> str:
        return str(re.findall(r"\n([^<>]*)</textarea>", self.session.get_page(f"{PATIENTS}{item_id}/change/"))[0])

    def edit_item(self, item_id: str, text: str) -> None:
        path = f"{PATIENTS}{item_id}/change/"
        self.submit_form(path, name=re.findall(r'name="name" value="([^"]+)"', self.session.get_page(path))[0], summary=text)

    def delete_item(self, item_id: str) -> None:
        self.submit_form(f"{PATIENTS}{item_id}/delete/", post="yes")

    def add_comment(self, item_id: str, text: str) -> None:
        self.submit_form(f"{NOTES}add/", patient=item_id, text=text)

    def list_comments(self, item_id: str) -> list[str]:
        return self.list_link_texts(f"{NOTES}?patient__id__exact={item_id}")

    def search_titles(self, word: str) -> list[str]:
        return self.list_link_texts(f"{PATIENTS}?q={word.upper()}")

    def browse_pages(self) -> None:
        for path in "/admin/", "/admin/clinic/clinician/", "/admin/auth/group/add/", f"{PATIENTS}?_facets=1", f"{NOTES}?_facets=1":
            self.session.get_page(path)


class Django(Instance):
    local_tables = ["django_session"]
    policies = {"clinic_clinician.last_login": "max", "clinic_patient.updated_at": "max"}
    overlap_conflicts = ["update clinic_patient summary"]

    def __init__(self, node: Node, interpreter: Path) -> None:
        super().__init__(node)
        self.interpreter = interpreter
        self.directory = node.directory / "project"
        run_program([interpreter, "-m", "django", "startproject", "project"], node.directory)
        self.run_management_command("startapp", "clinic", "--template", str(Path(__file__).with_name("django_templates")))
        database = {"ENGINE": "django.db.backends.mysql", "HOST": HOST, "PORT": node.sql_port,
                    "NAME": DATABASE, "USER": SQL_USER, "PASSWORD": PASSWORD}
        with (self.directory / "project/settings.py").open("a") as settings:
            settings.write(f"DATABASES['default'] = {database!r}\nINSTALLED_APPS += ['clinic']\nAUTH_USER_MODEL = 'clinic.Clinician'\n")

    def run_management_command(self, *arguments: str) -> None:
        run_program([self.interpreter, "manage.py", *arguments], self.directory, {"DJANGO_SUPERUSER_PASSWORD": PASSWORD})

    def install_schema(self) -> None:
        self.run_management_command("makemigrations", "clinic")
        self.run_management_command("migrate")

    def start_server(self) -> None:
        port = self.node.application_port
        self.node.start_server([self.interpreter, "manage.py", "runserver", "--noreload", f"{HOST}:{port}"], port, self.directory)

    def create_user(self, name: str) -> User:
        self.run_management_command("createsuperuser", "--noinput", "--username", name, "--email", f"{name}@clinic.example")
        return DjangoUser(self.node, name)

    def run_maintenance(self) -> None:
        self.run_management_command("clearsessions")
        self.run_management_command("dumpdata")
        self.run_management_command("inspectdb")
