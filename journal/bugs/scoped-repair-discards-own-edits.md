# `repair` of a scoped node discards its own edits

**Found by** the scopes and operations testers, both models, after a restore of the only server.

**Cause.** The rewriter took a row that the new download lacks for one that was never inserted. It also omitted writes to a lost table or column, without asking for `--offline`.

**Fix.** It commits such an edit, and reports it as possibly incomplete unless it supersedes a version that the server has. A write to a lost table or column refuses the repair until the schema change is repeated. A rewritten revert or resolution is not judged again by the new download, which refused the whole repair.

**Test.** `TestRepairKeepsScopedEditsThatTheNewDownloadCannotShow`.
