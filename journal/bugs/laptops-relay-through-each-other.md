# Two laptops synced through each other without a server

**Found by** the operator tester, a model.

**Symptom.** After a brief return of their server, no edit left or reached the clinic for 5 minutes, and both reported `complete`.

**Cause.** Each compared its own fallback time with the one in the other's greeting, which was outdated. Each also counted the other as its path to a server.

**Fix.** `RelayStatus` carries the current fallback time. Only a laptop that precedes this one counts as a path to a server.

**Test.** `TestLaptopLeavesARelayThatHasFallenBackAgain`.

**Cost.** One more field in `RelayStatus`.
