# The review list omitted rows after a state sync

Found by the history tester, a model. A row whose author had seen the target only through pruned commits was not listed.

**Cause.** Descendants were followed through retained headers alone, and the revert searched only retained commits.

**Fix.** A pruned parent that is not known to precede the target counts as a descendant, and makes the revert search by index. The list can
therefore include a row whose author had not seen the target.

**Test.** `internal/history/review_test.go`.

**Cost.** Not measured.
