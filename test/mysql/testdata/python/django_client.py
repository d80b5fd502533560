"""Checks Django's migrations and queries against the node at MYSQL_TCP_PORT.

The argument is the path of the node's certificate.
"""
import datetime
import decimal
import io
import os
import sys
import unittest

import django
from django.apps import apps
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, transaction
from django.db.models import Count, Exists, F, OuterRef, Sum


def configure_django() -> None:
    settings.configure(
        INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions", "clinic"],
        DEFAULT_AUTO_FIELD="django.db.models.AutoField",
        SECRET_KEY="test",
        DATABASES={"default": {
            "ENGINE": "django.db.backends.mysql", "NAME": "main", "HOST": "127.0.0.1",
            "PORT": os.environ["MYSQL_TCP_PORT"], "USER": "root", "PASSWORD": os.environ["MYSQL_PWD"],
            "OPTIONS": {"charset": "utf8mb4", "ssl": {"ca": sys.argv[1]}},
        }})
    django.setup()


class DjangoTest(unittest.TestCase):
    def test_migrations_and_queries(self) -> None:
        call_command("migrate")
        call_command("migrate", "clinic", "0001")
        call_command("migrate")
        call_command("makemigrations", "--check", "--dry-run")
        self.check_introspection()
        self.check_accounts()
        self.check_queries()

    def check_introspection(self) -> None:
        output = io.StringIO()
        call_command("inspectdb", "clinic_visit", stdout=output)
        self.assertIn("patient = models.ForeignKey('ClinicPatient'", output.getvalue())
        self.assertIn("unique_together = (('patient', 'began_at'),)", output.getvalue())

    def check_accounts(self) -> None:
        users, permissions = apps.get_model("auth.User").objects, apps.get_model("auth.Permission").objects
        users.create_user("nurse").user_permissions.add(permissions.get(codename="add_visit"))
        self.assertEqual({"clinic.add_visit"}, users.get(username="nurse").get_all_permissions())

    def check_queries(self) -> None:
        patients, visits = apps.get_model("clinic.Patient").objects, apps.get_model("clinic.Visit").objects
        first, began_at = patients.get(full_name__istartswith="Zo"), datetime.datetime(2024, 3, 1, 9, 0, 0, 500)
        with transaction.atomic():
            second = patients.create(full_name="Bo", details={"tags": ["é"]})
            visits.bulk_create([visits.model(patient=owner, began_at=began_at, fee=10) for owner in (first, second)])
            with self.assertRaises(IntegrityError), transaction.atomic():
                visits.create(patient=first, began_at=began_at, fee=1)
            self.assertEqual(2, visits.select_for_update().filter(fee__gt=0).update(fee=F("fee") + 2.5))
        with self.assertRaises(IntegrityError):
            visits.update(fee=-1)

        totals = patients.annotate(count=Count("visits"), total=Sum("visits__fee")).order_by("-count")
        expected = [(first.pk, 2, decimal.Decimal("12.50")), (second.pk, 1, decimal.Decimal("12.50"))]
        self.assertEqual(expected, list(totals.values_list("pk", "count", "total")))
        self.assertEqual([second], list(patients.filter(details__tags__0="é")))
        in_february = visits.filter(patient=OuterRef("pk"), began_at__month=2)
        self.assertEqual([first], list(patients.filter(Exists(in_february))))
        self.assertEqual(began_at, visits.select_related("patient").get(patient__full_name="Bo").began_at)
        self.assertEqual(2, second.delete()[0])


if __name__ == "__main__":
    configure_django()
    unittest.main(argv=sys.argv[:1])
