"""A migration that widens the root's column by rename, add, copy and drop takes every patient from every scoped laptop. Format 4 keeps them.

docs/concepts/scopes.md says that a later column replaces a dropped root column, but only under the name that it had at the drop. Here the replacement has the column's
original name, which mesh_set_scope_root was given. No statement fails. The same history, written by format 4, empties the laptops at the upgrade.
The control uses the other order: add, copy, drop, rename.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, SqlError, report_result
from nodes import sync_checked
from queries import try_statement

server = create_clinic_server()
laptop = create_north_laptop(server)
if IS_CONTROL:
    server.commit_statements("ALTER TABLE patients ADD new_clinic BIGINT", "UPDATE patients SET new_clinic = clinic", "ALTER TABLE patients DROP COLUMN clinic")
    last_statement = "ALTER TABLE patients RENAME COLUMN new_clinic TO clinic"
else:
    server.commit_statements("ALTER TABLE patients RENAME COLUMN clinic TO old_clinic", "ALTER TABLE patients ADD clinic BIGINT", "UPDATE patients SET clinic = old_clinic")
    last_statement = "ALTER TABLE patients DROP COLUMN old_clinic"
if not isinstance(try_statement(server, last_statement), SqlError):
    print(f"warnings={server.run_query('SHOW WARNINGS')}")
sync_checked(laptop, server)
rows = try_statement(laptop, "SELECT id FROM patients")
report_result(rows == [["1"]], "patient 1 on the laptop", rows)
