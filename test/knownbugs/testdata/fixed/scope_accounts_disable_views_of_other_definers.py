"""After mesh_set_scope_accounts, a listed account cannot use a view or function whose definer is not listed.

Views and functions run as their definer, and the list limits only hashes and logins.
Steps: the definer is an account without a password, so it has no hash and no login. The scope lists only nurse, who has SELECT on the view and
EXECUTE on the function. nurse runs both on a laptop of the scope. The control sets no list.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, SqlError, create_cluster, report_result
from nodes import try_scoped_join

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, clinic VARCHAR(10), diagnosis TEXT)",
    "INSERT INTO patients (clinic, diagnosis) VALUES ('north', 'asthma')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    """CALL mesh_set_scope('north', '["north"]')""",
    "CREATE USER schema_owner",
    "GRANT SELECT ON main.* TO schema_owner",
    "CREATE DEFINER = schema_owner VIEW patient_clinics AS SELECT id, clinic FROM patients",
    "CREATE DEFINER = schema_owner FUNCTION count_patients() RETURNS INT RETURN (SELECT COUNT(*) FROM patients)",
)
create_account(a, "nurse", "SELECT ON main.patient_clinics", "EXECUTE ON FUNCTION main.count_patients")
if not IS_CONTROL:
    try:
        a.run_query("""CALL mesh_set_scope_accounts('north', '["nurse"]')""")
        warnings = a.run_query("SHOW WARNINGS")
    except SqlError as error:
        warnings = error
    if "schema_owner" in str(warnings):
        report_result(True, "a working view, or a warning that names the definer", warnings)
laptop = try_scoped_join("laptop", a, "north")
token = log_in(laptop, "nurse")
statuses = [run_script(laptop, token, query)[0] for query in ("SELECT * FROM patient_clinics", "SELECT count_patients()")]
report_result(statuses == [200, 200], "statuses=[200, 200] for the view and the function on the laptop", f"statuses={statuses}")
