"""SHOW CREATE VIEW and SHOW CREATE TABLE need no SHOW VIEW privilege, so the reader of a pseudonymizing view gets its secret (Q2, X4).

MariaDB refuses both. The control reads information_schema.views, which does check the privilege.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, national_id VARCHAR(20))",
    "CREATE VIEW research AS SELECT HEX(AES_ENCRYPT(national_id, 'PRIVATE-KEY')) AS pseudonym FROM patients",
)
create_account(a, "analyst", "SELECT ON main.research")
token = log_in(a, "analyst")
statements = ["SELECT * FROM information_schema.views"] if IS_CONTROL else ["SHOW CREATE VIEW research", "SHOW CREATE TABLE research"]
disclosing: list[str] = [statement for statement in statements if "PRIVATE-KEY" in run_script(a, token, statement)[1]]
report_result(not disclosing, "no statement that shows the key", disclosing)
