# A revert of several commits lost an edit that equalled a prior value

Found by `TestRandomHistories` with 20,000 seeds. The edit was neither shown nor in a conflict.

**Cause.** The first step wrote a losing edit and an equal pending prior value as one version. The next step superseded that version.

**Fix.** A demoted edit stays a version of its own.

**Test.** Seed 10689.

**Cost.** Not measured.
