"""Results are MySQL's. There, JSON_SEARCH and REGEXP compare the text of a JSON column by bytes.

meshdb ignores case, so the blood group antigens `K` and `k` both match a search for `k`, and removing that path removes the other antigen.
MySQL 8.0.33 leaves ["K"]. The control searches for a value that differs in more than case.
"""

from harness import IS_CONTROL, create_cluster, report_result

antigen = "e" if IS_CONTROL else "k"
(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, antigens JSON)", f"""INSERT INTO patients VALUES (1, '["K", "{antigen}"]')""")
a.run_query(f"UPDATE patients SET antigens = JSON_REMOVE(antigens, JSON_UNQUOTE(JSON_SEARCH(antigens, 'one', '{antigen}')))")
antigens, match_count = a.run_query(f"SELECT antigens, antigens REGEXP '{antigen}' FROM patients")[0]
report_result((antigens, match_count) == ('["K"]', "0"), 'antigens=["K"], match_count=0', f"antigens={antigens}, match_count={match_count}")
