# A bulk `delete` showed a row without values

The wide intent oracle found it, in seed 53714, after an unreleased fix. A bulk `delete` of `delete` conflicts removed a parent with its child, and the child then returned with NULL in every column.

**Cause.** The child had arrived under a key whose earlier row was deleted. No action on that conflict changes the arriving row, so the resolution wrote it as live, although the cascade had just deleted it.

**Fix.** A row that the same resolution has deleted stays deleted.

**Test.** The scenario `resolutions_of_shifted_rows`, and the seed in `TestWideIntentRegressions`.

**Cost.** None known.
