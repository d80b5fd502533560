"""`scope set-accounts` takes "a JSON array of existing accounts" (commands.md). A dropped account is accepted, which ends all logins but root's.

CASE_CONTROL=1 names an account that never existed.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import run_logged

server = create_clinic_server(*[] if IS_CONTROL else ["CREATE USER former IDENTIFIED BY 'first-password'", "DROP USER former"])
result = run_logged(server, "scope set-accounts", "north", '["former"]')
report_result("no account has the name" in result.stderr, "a refusal", f"exit_status={result.returncode}")
