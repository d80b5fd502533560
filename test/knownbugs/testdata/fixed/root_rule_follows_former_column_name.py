"""A scope holds the root rows with its values, and a scoped node gets no value of another scope.

The root column is renamed, and another column later gets its former name. A migration then replaces the root column by a copy. The rule moves to the column with
the former name, here the referring clinic, and the north laptop gets a south patient. The control gives that column another name.
"""

from clinics import assert_no_south_value, create_north_laptop, create_patient_server
from harness import IS_CONTROL
from queries import try_statement

server = create_patient_server("ALTER TABLE patients RENAME COLUMN clinic TO home_clinic")
referrer_column = "referrer" if IS_CONTROL else "clinic"
server.commit_statements(f"ALTER TABLE patients ADD {referrer_column} INT", f"UPDATE patients SET {referrer_column} = 1")
laptop = create_north_laptop(server)
server.commit_statements("ALTER TABLE patients ADD site BIGINT", "UPDATE patients SET site = home_clinic")
try_statement(server, "ALTER TABLE patients DROP home_clinic")
laptop.sync_with(server)
assert_no_south_value(laptop, "patients")
