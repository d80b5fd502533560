"""LOAD DATA LOCAL stores what MySQL stores. There, a number followed by other text keeps its numeric prefix.

Doses such as '1.5 mg' and '5%' are loaded into a DECIMAL and a DOUBLE column. MariaDB stores 1.5 and 5 in both. meshdb returns OK and stores 0.00 in the
DECIMAL. A refusal that stores nothing is also accepted. The control has no suffixes.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import LoadDataConnection

(a,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, exact DECIMAL(6, 2), approximate DOUBLE)")
CONTENT = b"1\t1.5\t1.5\n2\t5\t5\n" if IS_CONTROL else b"1\t1.5 mg\t1.5 mg\n2\t5%\t5%\n"
try:
    LoadDataConnection(a.sql_port, a.token).load_data("LOAD DATA LOCAL INFILE 'doses.tsv' INTO TABLE doses", CONTENT)
except SqlError as error:
    report_result(not a.run_query("SELECT * FROM doses"), "both doses, or a refusal that stores nothing", error)
rows = a.run_query("SELECT exact, approximate FROM doses ORDER BY id")
report_result(rows == [["1.50", "1.5"], ["5.00", "5"]], "[['1.50', '1.5'], ['5.00', '5']]", rows)
