# A concurrent widening closed the conflict of a dropped value

The wide intent oracle found it, in seeds 33203 and 37375. A value did not fit its column, so it showed as NULL, in a `schema` conflict. One node dropped the column while another widened it.
The conflict closed, although nobody had seen the value.

**Cause.** Whether a drop had hidden an undecided value was judged by the column's merged type.

**Fix.** Replay derives the type that each author of a drop saw from the changes that the drop names. A value that does not fit it stays in its conflict. That covers tables and databases too.
Drops of formats 1 and 2 name no changes, and keep their result.

**Test.** The scenario `dropped_unfit_values`, and the seeds in `TestWideIntentRegressions`. The reference reads the same types.

**Cost.** A merge rule of version 3, with no change to stored data. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed the reference's change, which only adds expected conflicts. It takes those types from the product's catalog, so only the scenario and
the intent oracle check them independently.
