"""A scoped laptop cannot prescribe if a trigger sums the patient's doses of that drug and then lowers the shared stock. Format 4 gives the right result.

The sum reads only one patient's rows, along owner keys, and the laptop has them all. But the plan uses the index of the foreign key to drugs, so the scan counts as incomplete.
The control runs on a full laptop.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, Node, report_result
from queries import try_statement

server = create_clinic_server(
    "CREATE TABLE drugs (id INT PRIMARY KEY, stock INT COMMENT 'mesh:merge=sum')",
    "CALL mesh_set_scope_table('drugs', 'shared_writable')",
    "INSERT INTO drugs VALUES (1, 100)",
    "CREATE TABLE prescriptions (id INT AUTO_INCREMENT PRIMARY KEY, visit_id INT, drug_id INT, dose INT, "
    "FOREIGN KEY (visit_id) REFERENCES visits (id), FOREIGN KEY (drug_id) REFERENCES drugs (id))",
    "INSERT INTO prescriptions (visit_id, drug_id, dose) VALUES (10, 1, 5), (20, 1, 6)",
    """CREATE TRIGGER dispense BEFORE INSERT ON prescriptions FOR EACH ROW BEGIN
        DECLARE patient, total INT;
        SELECT patient_id INTO patient FROM visits WHERE id = NEW.visit_id;
        SELECT SUM(p.dose) INTO total FROM prescriptions p JOIN visits v ON v.id = p.visit_id WHERE v.patient_id = patient AND p.drug_id = NEW.drug_id;
        IF total > 100 THEN SIGNAL SQLSTATE '45000'; END IF;
        UPDATE drugs SET stock = stock - NEW.dose WHERE id = NEW.drug_id;
    END""",
)
laptop = Node("laptop", server) if IS_CONTROL else create_north_laptop(server)
result = try_statement(laptop, "INSERT INTO prescriptions (visit_id, drug_id, dose) VALUES (10, 1, 2)")
report_result(result == 1, "one inserted prescription", result)
