"""ADD COLUMN changes the meaning of existing views, because their names and NATURAL JOIN are bound at each use (Q2, X11).

MariaDB returns the same rows from all four views after the ALTER statements. The control adds columns of other names.
"""

from typing import Any

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statement

VIEWS: dict[str, str] = {
    "natural_join": "SELECT name, drug FROM patients NATURAL JOIN prescriptions",
    "correlated": "SELECT name FROM patients WHERE EXISTS (SELECT 1 FROM staff WHERE account = 'nurse' AND home = clinic)",
    "grouped": "SELECT UPPER(drug) AS kind, COUNT(*) AS row_count FROM prescriptions GROUP BY kind",
    "joined": "SELECT name, drug FROM patients p JOIN prescriptions r ON r.patient_id = p.patient_id",
}
(a,) = create_cluster(
    1,
    "CREATE TABLE patients (patient_id INT PRIMARY KEY, name VARCHAR(9), clinic VARCHAR(9))",
    "CREATE TABLE prescriptions (prescription_id INT PRIMARY KEY, patient_id INT, drug VARCHAR(9))",
    "CREATE TABLE staff (account VARCHAR(9) PRIMARY KEY, home VARCHAR(9))",
    "INSERT INTO patients VALUES (1, 'Ada', 'north'), (2, 'Bo', 'south')",
    "INSERT INTO prescriptions VALUES (1, 1, 'warfarin'), (2, 2, 'warfarin')",
    "INSERT INTO staff VALUES ('nurse', 'north')",
    *(f"CREATE VIEW {name} AS {query}" for name, query in VIEWS.items()),
)


def read_views() -> dict[str, Any]:
    return {name: try_statement(a, f"SELECT * FROM {name} ORDER BY 1") for name in VIEWS}


expected = read_views()
suffix = "_2" if IS_CONTROL else ""
a.commit_statements(
    f"ALTER TABLE prescriptions ADD COLUMN name{suffix} VARCHAR(9), ADD COLUMN kind{suffix} INT",
    f"UPDATE prescriptions SET kind{suffix} = prescription_id",
    f"ALTER TABLE staff ADD COLUMN clinic{suffix} VARCHAR(9) DEFAULT 'north'",
)
actual = read_views()
report_result(actual == expected, expected, actual)
