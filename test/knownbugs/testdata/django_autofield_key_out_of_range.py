#!/usr/bin/env python3
"""Django must find the rows of its own auth_user table by their generated keys.

Needs Django 5.0 or later with PyMySQL; set CASE_DJANGO_PYTHON to their interpreter if it is not this one.
meshdb turns `integer AUTO_INCREMENT` into BIGINT and generates keys above 2^40. Django knows that an AutoField holds 32 bits, and since
5.0 it decides a comparison with a larger value without a query. So get(pk=user.pk) raises DoesNotExist, filter(pk=...).update()
changes nothing, save() fails with error 1062, and exclude(pk=user.pk).delete() deletes that user too.
CASE_CONTROL=1 gives the user the explicit key 1.
"""

import json
import os
import subprocess
import sys

from harness import create_cluster, report_result

PROGRAM = """
import json, os, sys
import django, pymysql
assert django.VERSION >= (5, 0), f"Django {django.__version__} is older than 5.0"
pymysql.version_info = (2, 2, 1, "final", 0)  # Django checks the version of mysqlclient
pymysql.install_as_MySQLdb()
from django.conf import settings
from django.core.management import call_command
from django.db import DatabaseError
settings.configure(INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes"], DATABASES={"default": {
    "ENGINE": "django.db.backends.mysql", "NAME": "main", "HOST": "127.0.0.1", "PORT": sys.argv[1], "USER": "root", "PASSWORD": os.environ["MYSQL_PWD"]}})
django.setup()
from django.contrib.auth.models import User
try:
    call_command("migrate", verbosity=0)
    user = User.objects.create(username="nurse", id=1 if os.environ.get("CASE_CONTROL") else None)
except DatabaseError as error:
    if error.args[0] != 1235:
        raise
    print(json.dumps({"refusal": str(error)}))
    sys.exit()
print(json.dumps({
    "is_found": User.objects.filter(pk=user.pk).exists(), "updated_count": User.objects.filter(pk=user.pk).update(is_active=False),
    "deleted_other_count": User.objects.exclude(pk=user.pk).delete()[0]}))
"""
(node,) = create_cluster(1)
actual = json.loads(
    subprocess.run(
        [os.environ.get("CASE_DJANGO_PYTHON", sys.executable), "-c", PROGRAM, str(node.sql_port)],
        env={**os.environ, "MYSQL_PWD": node.token},
        stdout=subprocess.PIPE,
        check=True,
    ).stdout
)
expected = {"is_found": True, "updated_count": 1, "deleted_other_count": 0}
report_result(actual == expected or "refusal" in actual, expected, actual)
