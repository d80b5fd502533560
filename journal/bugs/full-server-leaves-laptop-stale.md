# A server with a full disk left its laptops stale

The fleet tester, a model, found it. The server merged nothing and said nothing, so a laptop that only read showed `complete` and never fell back.

The fix is that of [the stalled disk](stalled-server-blocks-laptop-fallback.md). It also covers a revoked server that keeps running, which the tester had noted as a lead. A laptop with no substitute reports the fault as its sync problem. `TestLaptopFallsBackWhileItsServerPassesOnNothing` and `TestLaptopWithoutASubstituteReportsItsServersFault` show it.

**Cost.** Not measured.
