"""A column with COLLATE utf8mb4_0900_bin "compares bytes" (docs/reference/sql-collations.md).

An UPDATE is guarded by a case-sensitive token, which an uncorrelated subquery reads. Its value is compared as a literal, without regard to case, so
a token in another case passes and the row changes. A trigger's NEW.column loses that collation against another column too. MariaDB changes nothing.
The control declares utf8mb4_bin.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    f"CREATE TABLE tokens (patient_id INT PRIMARY KEY, token VARCHAR(20) COLLATE {'utf8mb4_bin' if IS_CONTROL else 'utf8mb4_0900_bin'})",
    "CREATE TABLE patients (id INT PRIMARY KEY, is_confirmed INT)",
    "INSERT INTO tokens VALUES (1, 'aB3x')",
    "INSERT INTO patients VALUES (1, 0)",
)
a.run_query("UPDATE patients SET is_confirmed = 1 WHERE id = 1 AND (SELECT token FROM tokens WHERE patient_id = 1) = 'AB3X'")
is_confirmed = a.get_value("SELECT is_confirmed FROM patients")
report_result(is_confirmed == "0", "is_confirmed=0 for the token 'AB3X' against 'aB3x'", f"is_confirmed={is_confirmed}")
