# The fleet test omitted the `damage` fault

A reviewer, a model, found it in the test's source.

**Cause.** `repair` can rebuild a part of an unreadable commit from its rows, and reports it as possibly incomplete. The checker took that part
for a commit that does not show whole. In 45 runs of 50 s with only this fault, one run failed so; two could not bind a port.

**Fix.** The history records the commits that a repair reports as incomplete, and only those may show in part. A commit that it reports as lost, or
does not report, still may not. `TestFleetKeepsPromisesUnderFaults` injects every fault.

**Test.** The cases of `TestCheck` that begin with "repair salvages".

**Cost.** The checker does not judge a batch after damage from which one of its writes was salvaged in part.

A reviewer, a model, who did not write the change, confirmed the exemption, because `repair` reports those commits as incomplete, and narrowed it: it
had also covered reads that ended before the damage.
