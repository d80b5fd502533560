# A state sync never returned to a peer that had been slow once

The sync tester, a model, found it; moving snapshots off slow links caused it. Only an answered log request cleared a link's slow rate, and a state sync sends none. A transfer of 1 s took minutes on the other, always slow, link.

The rate now expires after 30 s for a slow snapshot or history, and each later expiry takes eight times as long. Doubling was tried first: between two equally slow links, each move lost a chunk, and the transfer did not end in three times its usual time. `TestSnapshotReturnsToAPeerThatIsNoLongerSlow` shows both shapes.

The case ends 25 s after the congestion. In that test's simulated time, a transfer between two links of 8 kB/s takes 9 min 41 s instead of 5 min 12 s.

**Cost.** Not measured.
