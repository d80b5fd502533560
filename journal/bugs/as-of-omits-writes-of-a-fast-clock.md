# `AS OF` omitted the writes of a clock that had jumped forwards

A node's clock jumped 30 days ahead, a row was changed, and the clock was corrected. `AS OF NOW(6)` then gave the row before that change, and so did
every time from the correction to the next write.

**Cause.** Those times fall between the two records around the jump, and no record of the corrected clock precedes them, so they had one match.

**Fix.** A time is refused if the present reading, or the first one after a later step back, is in the same interval and not before it.

**Test.** `TestAsOfRefusesATimeAfterTheCorrectionOfAClock`.

**Cost.** The log does not say when the clock jumped, so the times from the last write before the jump are refused too. A commit ID names that state.
