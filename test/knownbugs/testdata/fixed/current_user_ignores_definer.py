"""CURRENT_USER() in a function that runs as its definer returns the caller (Q2, X7). MariaDB returns the definer.

The control declares SQL SECURITY INVOKER, for which the caller is correct.
"""

from api import create_account, log_in
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, f"CREATE FUNCTION get_account() RETURNS TEXT SQL SECURITY {'INVOKER' if IS_CONTROL else 'DEFINER'} RETURN CURRENT_USER()")
create_account(a, "nurse", "EXECUTE ON main.*")
account: str = a.post_request("query", {"sql": "SELECT get_account()"}, log_in(a, "nurse"))[1]["results"][0]["rows"][0][0]
expected = "nurse@" if IS_CONTROL else "root@"
report_result(account.startswith(expected), expected, account)
