"""DROP FUNCTION keeps the grants on it, so a later function of that name runs, as its definer, for the earlier grantee (Q2, X7).

MariaDB removes the grants with the function. The control revokes the grant before the drop.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'PRIVATE-NAME')",
    "CREATE FUNCTION get_label(patient_id INT) RETURNS TEXT RETURN CONCAT('patient ', patient_id)",
)
create_account(a, "analyst", "EXECUTE ON FUNCTION main.get_label")
if IS_CONTROL:
    a.run_query("REVOKE EXECUTE ON FUNCTION main.get_label FROM analyst")
a.commit_statements("DROP FUNCTION get_label", "CREATE FUNCTION get_label(patient_id INT) RETURNS TEXT RETURN (SELECT name FROM patients WHERE id = patient_id)")
response: str = run_script(a, log_in(a, "analyst"), "SELECT get_label(1)")[1]
report_result("PRIVATE-NAME" not in response, "a refusal", response)
