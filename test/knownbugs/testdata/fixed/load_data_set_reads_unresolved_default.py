"""LOAD DATA fails with an internal error if SET reads a column with a constant default, and one line lacks that field."""

from harness import IS_CONTROL, Node, SqlError, report_result
from queries import LoadDataConnection

node = Node("a")
node.run_query("CREATE TABLE doses (id INT PRIMARY KEY, amount INT DEFAULT 5, doubled INT)")
content = b"1,2\n2,5\n" if IS_CONTROL else b"1,2\n2\n"
statement = "LOAD DATA LOCAL INFILE 'doses.csv' INTO TABLE doses FIELDS TERMINATED BY ',' (id, amount) SET doubled = amount * 2"
try:
    result: object = LoadDataConnection(node.sql_port, node.token).load_data(statement, content)
except SqlError as error:
    result = error
report_result(result == 2, "2 loaded rows", result)
