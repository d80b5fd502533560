"""A clinic whose prescriptions have a trigger that writes a shared audit table."""

from typing import NoReturn

from clinics import create_clinic_server, create_north_laptop
from harness import report_result
from queries import get_error_code

PRESCRIBE: str = "INSERT INTO prescriptions VALUES (100, 10, 7)"


def assert_statements_accepted(setup: list[str], statements: list[str]) -> NoReturn:
    """Exit with status 1 if a north laptop refuses one of statements with error 1290. They run on one connection, after setup on the server."""
    server = create_clinic_server(
        "CREATE TABLE prescriptions (id INT PRIMARY KEY, visit_id INT, drug INT, FOREIGN KEY (visit_id) REFERENCES visits (id))",
        "CREATE TABLE allergies (id INT PRIMARY KEY, patient_id INT, drug INT, KEY (drug), FOREIGN KEY (patient_id) REFERENCES patients (id))",
        "INSERT INTO allergies VALUES (1, 1, 3), (2, 2, 4)",
        "CREATE TABLE audit (id BIGINT AUTO_INCREMENT PRIMARY KEY, prescription_id INT)",
        "CALL mesh_set_scope_table('audit', 'shared')",
        "CREATE TRIGGER audit_prescription AFTER INSERT ON prescriptions FOR EACH ROW INSERT INTO audit (prescription_id) VALUES (NEW.id)",
        *setup,
    )
    laptop = create_north_laptop(server)
    error_codes = [get_error_code(laptop, statement) for statement in statements]
    if set(error_codes) - {None, 1290}:
        raise RuntimeError(f"unexpected {error_codes=}")
    server.commit_statements(*statements)
    report_result(not any(error_codes), "no error, as on the server", f"{error_codes=}")
