"""After the upgrade, USER() returns 'nurse@localhost' instead of 'nurse@%', so a stored view omits the rows that USER() had marked (O9, O16).

CURRENT_USER() in a view of format 4 keeps its meaning, but USER() does not. The control uses CURRENT_USER().
MESHDB_FORMAT_4 is the path of the earlier release.
"""

import os

import harness
from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result
from nodes import restart_node

function: str = "CURRENT_USER()" if IS_CONTROL else "USER()"
current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_4"]
(a,) = create_cluster(
    1,
    f"CREATE TABLE visits (id INT PRIMARY KEY, note VARCHAR(20), author VARCHAR(80) DEFAULT ({function}))",
    f"CREATE VIEW my_visits AS SELECT id, note FROM visits WHERE author = {function}",
)
create_account(a, "nurse", "INSERT ON main.visits", "SELECT ON main.my_visits")
if "OWN-NOTE" not in run_script(a, log_in(a, "nurse"), "INSERT INTO visits (id, note) VALUES (1, 'OWN-NOTE'); SELECT * FROM my_visits")[1]:
    raise RuntimeError("my_visits lacks the row before the upgrade")
harness.BINARY = current_binary
restart_node(a)
response: str = run_script(a, log_in(a, "nurse"), "SELECT * FROM my_visits")[1]
report_result("OWN-NOTE" in response, "the row with OWN-NOTE", response)
