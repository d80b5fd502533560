"""A new account with the name of a dropped one can log in on the laptops of each scope that listed the dropped one.

The control gives the new account another name.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result

name = "other" if IS_CONTROL else "locum"
server = create_clinic_server("CREATE USER locum IDENTIFIED BY 'first-password'", """CALL mesh_set_scope_accounts('north', '["locum"]')""")
server.commit_statements("DROP USER locum", f"CREATE USER {name} IDENTIFIED BY 'second-password'", f"GRANT SELECT ON main.* TO {name}")
status = create_north_laptop(server).post_request("login", {"account": name, "password": "second-password"})[0]
report_result(status != 200, "a refused login", f"status={status}")
