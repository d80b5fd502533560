"""A branch is a private copy of the node, and triggers "use the tables of their own database" (sql-programs.md).

A trigger of main fills a prescription's dose from main.drugs. A branch corrects the drug's dose and inserts a prescription.
The trigger reads the node's dose, and the merge stores it without a conflict. The same statements on the node store the corrected dose.
The control omits the database name in the trigger.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

table = "drugs" if IS_CONTROL else "main.drugs"
(a,) = create_cluster(
    1,
    "CREATE TABLE drugs (id INT PRIMARY KEY, dose INT)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug_id INT, dose INT)",
    "INSERT INTO drugs VALUES (1, 500)",
    f"CREATE TRIGGER fill_dose BEFORE INSERT ON prescriptions FOR EACH ROW SET NEW.dose = (SELECT dose FROM {table} WHERE id = NEW.drug_id)",
    "CALL mesh_branch('study')",
)
a.commit_statements("USE `main@study`", "UPDATE drugs SET dose = 50")
try:
    a.run_query("INSERT INTO prescriptions (id, drug_id) VALUES (1, 1)")
except SqlError as error:
    report_result(True, "dose=50 or a refusal", error)
a.commit_statements("USE main", "CALL mesh_merge('study')")
dose = a.get_value("SELECT dose FROM prescriptions")
report_result(dose == "50", "dose=50 or a refusal", f"dose={dose}")
