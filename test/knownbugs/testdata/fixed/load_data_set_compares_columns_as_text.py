"""LOAD DATA LOCAL stores what MySQL stores. There, a column in SET has the column's type and its stored value.

Laboratory results are loaded with SET is_high = result > upper_limit. Both numeric columns are replaced by the text of their fields, so 9.5 is
high against 11, and 120 is not against 99. A column that SET has assigned is replaced by its expression, so SET id = UUID(), link = id stores two UUIDs.
The control casts the operands, and assigns a constant.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import LoadDataConnection

(a,) = create_cluster(1, "CREATE TABLE results (id CHAR(36), link CHAR(36), result DECIMAL(6, 1), upper_limit DECIMAL(6, 1), is_high BOOLEAN)")
ASSIGNMENTS = "is_high = (result + 0 > upper_limit + 0), id = 'a', link = id" if IS_CONTROL else "is_high = (result > upper_limit), id = UUID(), link = id"
try:
    LoadDataConnection(a.sql_port, a.token).load_data(f"LOAD DATA LOCAL INFILE 'results.csv' INTO TABLE results FIELDS TERMINATED BY ',' (result, upper_limit) SET {ASSIGNMENTS}", b"9.5,11\n120,99\n")
except SqlError as error:
    report_result(error.args[0] == 1235, "the right flags or a refusal", error)
rows = a.run_query("SELECT result, is_high, id = link FROM results ORDER BY result")
report_result(rows == [["9.5", "0", "1"], ["120.0", "1", "1"]], "(result, is_high, id = link) = [['9.5', '0', '1'], ['120.0', '1', '1']]", rows)
