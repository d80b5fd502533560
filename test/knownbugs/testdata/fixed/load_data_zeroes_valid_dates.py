"""LOAD DATA LOCAL stores what MySQL stores.

The last field of a CSV file is a DATETIME: before a Windows line end, after a comma and a space, with slashes, and with a one-digit hour and no seconds.
MariaDB stores each. meshdb returns OK, with warnings, and stores 0000-00-00 in each row, because LOCAL implies IGNORE.
A refusal that stores nothing is also accepted. The control has the canonical format.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import LoadDataConnection

(a,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY, start_time DATETIME)")
EXPECTED = "2024-01-02 09:05:00"
FIELDS = [EXPECTED] * 4 if IS_CONTROL else [EXPECTED + "\r", " " + EXPECTED, "2024/01/02 09:05:00", "2024-1-2 9:05"]
try:
    LoadDataConnection(a.sql_port, a.token).load_data(
        "LOAD DATA LOCAL INFILE 'visits.csv' INTO TABLE visits FIELDS TERMINATED BY ','", "".join(f"{key},{field}\n" for key, field in enumerate(FIELDS)).encode()
    )
except SqlError as error:
    report_result(not a.run_query("SELECT * FROM visits"), "all times, or a refusal that stores nothing", error)
times = [start_time for (start_time,) in a.run_query("SELECT start_time FROM visits ORDER BY id")]
report_result(times == [EXPECTED] * 4, f"{EXPECTED} four times", times)
