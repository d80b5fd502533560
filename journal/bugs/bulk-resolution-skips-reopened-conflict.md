# "Select all" left a reopened conflict open

Found by the console tester, a model. Equally unshown conflicts of the same page were resolved.

**Cause.** A conflict keeps its ID when it reopens, so it was compared with the listing of its earlier versions.

**Fix.** If the row's history proves that it was closed at a count after the account last saw it, a bulk resolution takes it for one that was only counted. A version that arrives after that count is still refused, and a collision must still be shown. `AreAllShown` cannot be the proof, because the listing that showed the conflict has it too.

**Test.** `TestConsoleResolvesAReopenedConflictLikeAnyCountedOne`.
