# One wrong clock ordered everybody's writes

**Problem.** A commit's clock is the greater of the wall time and the highest known clock plus one. After one commit from a laptop whose clock was a year ahead, every node's clock
only counted commits, for a year. Under `latest`, the laptop that had made more commits then won, although it wrote first, and no conflict opened. A tester (a model) showed it with three laptops.

Over a hundred comparisons, in schema replay, settings, reverts and repair, take a lower clock as proof that a commit cannot have seen another. Only one rule uses the clock as a time and
decides silently by it: `latest`. Under the default policy the clock only picks what a conflict shows.

| Option | Why not |
|---|---|
| Refuse or hold back commits from the future | The laptop's acknowledged edits, and all its later ones, would wait for a year. It does not help a cluster that has one already. |
| Do not adopt a future clock; exceed only the versions that a commit touches | It breaks those comparisons wherever the touched set is incomplete, and a row or schema change of the wrong laptop passes the lead on anyway. |
| Keep the clock running at the wall's rate, from the highest one seen | Nodes get different offsets, and a laptop that has not heard of the commit loses to all that have. A slow clock that is corrected would itself jump ahead. |
| Move to a next era, a multiple of a fixed offset | The same for the laptop that has not heard, and each further wrong commit needs another era. |
| Bound a node's advance by its monotonic clock | A laptop that was off for three weeks cannot tell that from a wrong clock. |
| Put the wall time in every version's stamp | New formats for rows and state syncs, and bytes in each row, for one policy. |

**Decision.** The clock stays as it is. When it is over a second ahead of the wall time, a write under `latest` records that time, in the marks that copies already use for the clock of
their original. Otherwise a commit is byte for byte what it was.

- Format 5 already opens a conflict if a hidden version has a later recorded time than the shown one. So at cluster version 5, both releases turn the wrong order into a conflict, with no new rule.
- At version 6 a further mark makes the write rank by that time, and the later write is shown. A write needs no higher rank than what it has seen, because it supersedes that. If it leaves a
  direct version, which is then in a conflict, it omits the mark.
- Ranking by its own time would make a connected node with a slow clock lose every race, which the old clock prevented. Correcting the time by the servers' was rejected: it fails if the only server
  is the wrong one. So a node that disagrees with its servers omits the mark and records the earlier of the two times. Its wrong order is a conflict, whichever clock is right.

**Reporting.** The greeting already measured each peer's offset. It is now in `status`, `members`, the metrics and the console. A jump of the wall clock ends the lasting links, since a corrected
clock would otherwise stay reported until the next connection. Adjusting the offset by the jump instead would take every sleep for a wrong clock.

**Checked.** Of 1,400 histories of `-survey clocks`, which starts with a commit from a year ahead, one failed the intent oracle, by [a fault that needs no wrong clock](bugs/undone-revert-shows-merge-that-had-lost.md).

**Limits.** A node that has a wrong clock and has not connected since still orders its own writes by it. Writes of the previous release record no time, so theirs count as late as their commit's clock.
A member's offset is known only to the nodes that it has connected to.
