"""A store shows the same tables and conflicts after the upgrade.

Under format 4, one node edits a column with the policy latest, while another makes a mistake in it and reverts that. Both show the edit, with no conflict. The upgrade
opens an update conflict, which the same history under the new release lacks. MESHDB_FORMAT_4 is the earlier release. The control runs only the new release.
"""

import os

from harness import IS_CONTROL, report_result, sync_nodes
from nodes import advance_clock
from queries import list_conflicts
from releases import VersionedNode

os.environ["MESHDB_FORMAT_3"] = os.environ["MESHDB_FORMAT_4"]
a = VersionedNode("a", is_format_3=not IS_CONTROL)
a.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, risk VARCHAR(10) COMMENT 'mesh:merge=latest')", "INSERT INTO patients VALUES (1, 'none')")
b = VersionedNode("b", a, is_format_3=not IS_CONTROL)
b.run_query("UPDATE patients SET risk = 'high'")
advance_clock()
mistake = a.commit_statements("UPDATE patients SET risk = 'mistake'")
a.run_query(f"CALL mesh_revert('{mistake}')")
sync_nodes(a, b)
expected = a.run_query("SELECT risk FROM patients"), list_conflicts(a)
a.upgrade_release()
actual = a.run_query("SELECT risk FROM patients"), list_conflicts(a)
report_result(actual == expected == ([["high"]], []), expected, actual)
