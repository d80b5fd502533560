# Reverting a key's new spelling opened a false `foreign_key` conflict

Found by `TestRandomHistories` with 20,000 seeds.

**Cause.** The write had also superseded the parents that an earlier row of the key had accepted, and its revert gave those to the current row.

**Fix.** A revert restores only the acceptances of the target's own row.

**Test.** Seed 8630.

**Cost.** Not measured.
