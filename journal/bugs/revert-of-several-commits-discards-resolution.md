# A revert of several commits discarded a resolution's value

Found by `TestRandomHistories` with 8,000 seeds. The value was neither shown nor in a conflict.

**Cause.** The first step wrote the resolution's losing version again, under the origin of the value that it had chosen. The step for
that origin then took it for its own.

**Fix.** The draft remembers which commit such a version stands for.

**Test.** `TestRevertOfSeveralCommitsKeepsResolutionThatChoseOneOfThem` in `internal/history`, and seeds 1433 and 6557. Other seeds
reported a displaced edit wrongly: the test looked for the version that had outranked it only among the inline history records. It now
reads the archived ones too, and requires that an undone commit had removed this version.

**Cost.** Not measured.
