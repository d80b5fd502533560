"""`SELECT *` from one view is stored unexpanded, so a later change of the inner view swaps and adds columns of the outer one (Q2).

An account with SELECT only on the outer view reads the added column. MariaDB keeps the columns of the creation. The control lists the columns.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

columns = "id, systolic, diastolic" if IS_CONTROL else "*"
(a,) = create_cluster(
    1,
    "CREATE TABLE readings (id INT PRIMARY KEY, systolic INT, diastolic INT, national_id VARCHAR(20))",
    "INSERT INTO readings VALUES (1, 120, 80, 'PRIVATE-ID')",
    "CREATE VIEW pressures AS SELECT id, systolic, diastolic FROM readings",
    f"CREATE VIEW report (id, upper_value, lower_value) AS SELECT {columns} FROM pressures",
    f"CREATE VIEW research AS SELECT {columns} FROM pressures WHERE id > 0",
)
create_account(a, "analyst", "SELECT ON main.research")
a.run_query("CREATE OR REPLACE VIEW pressures AS SELECT id, diastolic, systolic FROM readings")
upper_value: str = a.get_value("SELECT upper_value FROM report")
a.run_query("CREATE OR REPLACE VIEW pressures AS SELECT id, systolic, diastolic, national_id FROM readings")
is_disclosed: bool = "PRIVATE-ID" in run_script(a, log_in(a, "analyst"), "SELECT * FROM research")[1]
report_result(upper_value == "120" and not is_disclosed, "upper_value=120, is_disclosed=False", f"upper_value={upper_value}, is_disclosed={is_disclosed}")
