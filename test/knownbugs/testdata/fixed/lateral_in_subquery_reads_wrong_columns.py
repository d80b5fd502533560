"""Results are MySQL's, and LATERAL tables work (CHANGELOG.md).

A report lists, for each clinic, the highest average of a patient's last three readings, and the sum of the patients' latest readings. Each is a
correlated subquery with a LATERAL table that contains a derived table. Both return NULL. In SELECT (subquery) without FROM, the first returns 4,
the value of another column. The control runs the same queries at the top level, once for each clinic.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE clinics (id INT PRIMARY KEY, name VARCHAR(10))",
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT, KEY (clinic_id))",
    "CREATE TABLE readings (id INT PRIMARY KEY, patient_id INT, systolic INT, KEY (patient_id))",
    "INSERT INTO clinics VALUES (1, 'north'), (2, 'south')",
    "INSERT INTO patients VALUES (10, 1), (11, 1), (12, 2)",
    "INSERT INTO readings VALUES (1, 10, 120), (2, 10, 170), (3, 11, 110), (4, 12, 180), (5, 12, 100)",
)
QUERIES = [
    "SELECT ROUND(MAX(l.average)) FROM patients p, LATERAL (SELECT AVG(systolic) AS average FROM "
    "(SELECT systolic FROM readings r WHERE r.patient_id = p.id ORDER BY r.id DESC LIMIT 3) recent) l WHERE p.clinic_id = {clinic}",
    "SELECT SUM(l.systolic) FROM patients p JOIN LATERAL (SELECT r.systolic FROM readings r JOIN (SELECT MAX(id) AS id FROM readings GROUP BY patient_id) latest "
    "ON latest.id = r.id WHERE r.patient_id = p.id) l ON TRUE WHERE p.clinic_id = {clinic}",
]
try:
    if IS_CONTROL:
        rows = [[a.get_value(query.format(clinic=key)) for query in QUERIES] for key in (1, 2)]
    else:
        rows = a.run_query("SELECT " + ", ".join(f"({query.format(clinic='c.id')})" for query in QUERIES) + " FROM clinics c ORDER BY c.id")
except SqlError as error:
    report_result(error.args[0] == 1235, "the right rows or a refusal", error)
report_result(rows == [["145", "280"], ["140", "100"]], "[['145', '280'], ['140', '100']]", rows)
