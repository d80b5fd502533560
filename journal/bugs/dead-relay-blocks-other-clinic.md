# The segments of a dead clinic stopped the commits of another

The fleet tester, a model, found it. A clinic offered 300 segments over a slow link and died. The hub examined only its first 256 incomplete segments for stalls, so it never requested a later one again, and another clinic's commits waited behind that. The dead claims were dropped only after five minutes without progress of any segment.

Every incomplete segment is now examined, and a segment that no open link has offered expires by its own progress. `TestSegmentsOfADeadRelayBlockNoLaterOne` shows it. The search, four times a second, now takes time proportional to all incomplete segments; that was not measured.
