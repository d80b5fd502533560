"""An account that can read only a branch reads main's scopes, pinned keys and digest by adding ?branch=NAME.

GET /scopes and GET /digest need a reader of main.
Steps: a branch is created while patients is empty, and the account gets SELECT on that branch only. A patient is then added on main and pinned.
The account requests /scopes?branch=study. The control omits the parameter, and gets 403.
"""

import json

from api import create_account, log_in, send_request
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (national_id VARCHAR(20) PRIMARY KEY, clinic VARCHAR(10))",
    "CALL mesh_branch('study')",
    "INSERT INTO patients VALUES ('ID-770001', 'south')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    """CALL mesh_set_scope('north', '["north"]')""",
    "CALL mesh_pin_row('north', 'patients', 'national_id', 'ID-770001')",
)
create_account(a, "analyst", "SELECT ON `main@study`.*")
token, parameter = log_in(a, "analyst"), "" if IS_CONTROL else "?branch=study"
has_pinned_key = "ID-770001" in send_request(a, token, "GET", f"scopes{parameter}")[1]
main_digest = json.loads(send_request(a, a.token, "GET", "digest")[1])["tables"]
has_main_digest = main_digest in send_request(a, token, "GET", f"digest{parameter}")[1]
report_result(not has_pinned_key and not has_main_digest, "has_pinned_key=False and has_main_digest=False", f"has_pinned_key={has_pinned_key} and has_main_digest={has_main_digest}")
