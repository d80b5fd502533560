# A branch's replacement showed its values on the node's row

Found by the core tester, a model. The branch gave a key to a new row while the node edited the old one. The old row stayed, but its
`max` column showed the new row's value. So did a column that was added after the old row.

**Cause.** The new row's values are pending versions of the old row. A `max` column shows the greatest version at any priority, and an
added column had no version to outrank them.

**Fix.** In a `max` column such a value has a mark with its row's identity. It is not shown, and is an `update` conflict. An added
column first gets its default as a version.

**Test.** `TestOutrankedReplacementShowsNoValueOnNodeRow` in `internal/history/branch`.

**Cost.** A rule of semantics version 3, which only new merges reach. Speed was not measured.
