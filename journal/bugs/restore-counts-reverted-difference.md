# `restore` counted a difference that was reverted

`TestSumHistories` found it (seed 13000497). One revert returned a row and cancelled a difference under `sum`. It was undone while another deletion hid the row, and that undo was reverted too. `restore` then showed a total with the difference, and no conflict.

**Cause.** The undo put the difference back as a last value of a repeated deletion. Its revert read those last values only if it returned the row, and left the repeated deletion in place.

**Fix.** It also inverts them if that deletion stays.

**Test.** That seed in `TestSumRegressions`.
