# An assigned offset ignored the session's zone

Found by the SQL tester, a model. A `TIMESTAMP` stored another instant, and `INSERT IGNORE` stored the zero date for text with a space and an offset.

**Cause.** The library converts one such form to UTC, and refuses the other.

**Fix.** An assignment converts to the session's zone, like `CAST`. It reads `Z` as `+00:00`.

**Test.** `TestAssignedOffsetIsConvertedToTheSessionZone`.

**Cost.** Two pattern matches for each date that is assigned as text; not measured.
