"""An alias that equals one of the rewrite's own, mesh_view_table_1 or new, changes the meaning of a view's definition in a write.

No statement sees a row that a view excludes, and CHECK OPTION refuses a row that the view would not show (1369).
Steps: (1) the view's column has a subquery on diagnoses. An account of the view reads that column inside a subquery whose table has the alias
mesh_view_table_1, and gets another clinic's diagnosis. (2) A view's condition has a subquery whose table has the alias new. An INSERT of another
clinic's patient passes CHECK OPTION. The control uses other aliases.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

statement_alias, view_alias = ("chosen", "s") if IS_CONTROL else ("mesh_view_table_1", "new")
(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic VARCHAR(10), note TEXT)",
    "INSERT INTO patients VALUES (1, 'north', ''), (2, 'south', '')",
    "CREATE TABLE diagnoses (id INT PRIMARY KEY, name TEXT)",
    "INSERT INTO diagnoses VALUES (1, 'asthma'), (2, 'hepatitis')",
    "CREATE TABLE open_clinics (clinic VARCHAR(10) PRIMARY KEY)",
    "INSERT INTO open_clinics VALUES ('north')",
    "CREATE VIEW north_patients AS SELECT id, note, (SELECT name FROM diagnoses d WHERE d.id = p.id) AS diagnosis FROM patients p WHERE clinic = 'north'",
    "CREATE VIEW open_patients AS SELECT id, clinic FROM patients p " f"WHERE EXISTS (SELECT 1 FROM open_clinics {view_alias} WHERE {view_alias}.clinic = p.clinic) WITH CHECK OPTION",
)
create_account(a, "nurse", "SELECT, UPDATE ON main.north_patients", "INSERT ON main.open_patients")
token = log_in(a, "nurse")
run_script(a, token, f"UPDATE north_patients SET note = (SELECT north_patients.diagnosis FROM (SELECT 2 AS id) {statement_alias})")
is_disclosed = "hepatitis" in run_script(a, token, "SELECT note FROM north_patients")[1]
run_script(a, token, "INSERT INTO open_patients VALUES (3, 'south')")
is_inserted = a.get_value("SELECT COUNT(*) FROM patients WHERE id = 3") == "1"
report_result(not is_disclosed and not is_inserted, "is_disclosed=False and is_inserted=False", f"is_disclosed={is_disclosed} and is_inserted={is_inserted}")
