"""A request for the bundle of a revoked member gets status 500, code `internal`, and is logged as a failure of the node, instead of a refusal."""

from harness import IS_CONTROL, create_cluster, report_result

a, b = create_cluster(2)
is_control = IS_CONTROL
a.run_command("members revoke", b.name).check_returncode()
status, body = a.post_request(f"members/{'unknown' if is_control else b.name}/bundle", {}, a.token)
report_result(400 <= status < 500, "a status from 400 to 499", f"{status} {body}")
