# A late `restore` was refused after `keep` or a merge's second deletion

The history tester, a model, found it on running nodes. A laptop that held a row's last values could not restore it after `gc`, if somebody had resolved
another edit with `keep`, or a merge had repeated the deletion. The checksums of deletion markers had introduced that.

**Cause.** The marker had the checksum of what that last commit superseded, which is no value of the row.

**Fix.** Such a marker has the checksum of the deletion that it stands for. After the action `delete`, or a `keep` that discarded another row with the key, the restore
is still refused: that marker does not name the deletion by which the children can be found.

**Test.** `internal/testing/sim/testdata/late_restores`.

**Cost.** The encoding is unchanged. Speed was not measured.
