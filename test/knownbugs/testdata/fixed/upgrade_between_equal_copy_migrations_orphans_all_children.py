"""A child belongs to the copy that INSERT ... SELECT made of its parent, also if one node has migrated before its upgrade.

A laptop copies the patients and moves the foreign key under format 4, and the upgraded server runs the same migration. After the laptop's upgrade and a sync, every
visit is a foreign_key conflict. MESHDB_FORMAT_4 is the earlier release. The control upgrades the laptop first.
"""

import os

from harness import IS_CONTROL, report_result, sync_nodes
from queries import list_conflicts
from releases import VersionedNode

os.environ["MESHDB_FORMAT_3"] = os.environ["MESHDB_FORMAT_4"]
MIGRATION = [
    "CREATE TABLE people LIKE patients",
    "INSERT INTO people SELECT * FROM patients",
    "ALTER TABLE visits DROP FOREIGN KEY visit_patient",
    "ALTER TABLE visits ADD CONSTRAINT visit_person FOREIGN KEY (patient_id) REFERENCES people (id)",
    "DROP TABLE patients",
]
server = VersionedNode("server", is_format_3=True)
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT visit_patient FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
    "INSERT INTO visits VALUES (1, 1), (2, 2)",
)
laptop = VersionedNode("laptop", server, is_format_3=True)
if IS_CONTROL:
    laptop.upgrade_release()
laptop.commit_statements(*MIGRATION)
server.upgrade_release()
server.commit_statements(*MIGRATION)
laptop.upgrade_release()
sync_nodes(server, laptop)
report_result(not list_conflicts(server), "no conflict", list_conflicts(server))
