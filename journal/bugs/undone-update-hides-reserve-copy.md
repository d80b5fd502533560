# An undo removed a separated row's own value from its conflict

The intent oracle found it (`-survey mixed`, seed 12053876). One node separated a collision while another kept the separated insert's value, so a conflict held the remaining row's own value. An update and its revert left only the kept value in that conflict.

**Cause.** A separation's reserve copy competes only with a resolution's outcome, and the revert wrote a copy of that.

**Fix.** Such a revert writes the reserve copy again as an ordinary pending value.

**Test.** That seed in `TestSurveyRegressions`.
