"""On an offline laptop, a LIKE on a view's lazy column fails with an error that gives the key of a row which the view excludes.

No error sees a row that a view excludes, and a statement that reads no missing value works offline.
Steps: the view shows only general letters, whose text is short. A confidential letter has a lazy value that the laptop lacks. The account has
SELECT only on the view, and searches it. The control makes the confidential letter short too.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result
from nodes import try_scoped_join

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, clinic VARCHAR(10))",
    "INSERT INTO patients VALUES (1, 'north')",
    "CREATE TABLE letters (patient_id INT, title VARCHAR(40), is_confidential BOOL, body LONGTEXT, PRIMARY KEY (patient_id, title), " "FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "CALL mesh_set_policy('letters', 'body', 'lazy')",
    f"INSERT INTO letters VALUES (1, 'reminder', FALSE, 'appointment'), (1, 'hepatitis referral', TRUE, REPEAT('z', {10 if IS_CONTROL else 40000}))",
    "CREATE VIEW general_letters AS SELECT patient_id, title, body FROM letters WHERE NOT is_confidential",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    """CALL mesh_set_scope('north', '["north"]')""",
)
create_account(a, "clerk", "SELECT ON main.general_letters")
laptop = try_scoped_join("laptop", a, "north")
a.stop_process()
status, text = run_script(laptop, log_in(laptop, "clerk"), "SELECT title FROM general_letters WHERE body LIKE '%appointment%'")
report_result(status == 200 and "reminder" in text and "hepatitis" not in text, "the row 'reminder', and nothing of the excluded row", f"{status} {text[:200]}")
