"""scopes.md, "Totals and absent rows": only a write that depends on outside rows is refused.

A procedure searches for a name, finds none, and logs the search text in a node-local table. The connection then refuses every prescription,
because a trigger appends it to another node-local table before the audit trigger runs. CASE_CONTROL=1 searches for a name that exists.
"""

from audited_prescriptions import PRESCRIBE, assert_statements_accepted
from harness import IS_CONTROL

assert_statements_accepted(
    [
        "CREATE TABLE searches (id INT AUTO_INCREMENT PRIMARY KEY, search_text VARCHAR(40)) COMMENT 'mesh:local'",
        "CREATE TABLE print_queue (prescription_id INT PRIMARY KEY) COMMENT 'mesh:local'",
        "CREATE TRIGGER queue_label BEFORE INSERT ON prescriptions FOR EACH ROW INSERT INTO print_queue VALUES (NEW.id)",
        "CREATE PROCEDURE find_patient(searched VARCHAR(40)) BEGIN DECLARE found_id INT; SELECT id INTO found_id FROM patients WHERE name = searched;"
        " INSERT INTO searches (search_text) VALUES (searched); SELECT found_id; END",
    ],
    [f"CALL find_patient('{'north name' if IS_CONTROL else 'mistyped'}')", PRESCRIBE, "INSERT INTO prescriptions VALUES (101, 10, 8)"],
)
