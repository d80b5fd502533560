# Starting soon after a silent outage, and losing little in a cut

## An idle laptop waited 44 s

`BenchmarkLinkUp` lets a serving laptop idle for 25 s. A proxy then drops its connection's bytes for good, the server commits, and new connections work again.
After an outage of 5 s the laptop needed 41.5 s at the median of eight, and 43.5 s at worst: it pinged every 50 s.

We had concluded that 2 s needs a ping every second, at 30 times an idle laptop's 1 MB a day. That was wrong. The laptop need only notice an outage *before it ends*,
because it then dials every second.

| Option | Noticed after | MB a day, with IPv6 and TCP headers |
|---|---|---|
| A ping every 50 s, as before | 52 s | 0.5 |
| A ping every second (computed) | 2.25 s | 29 |
| A one-way keep-alive from the server every 4 s (computed) | 5.75 s | 3.6 |
| **That for an hour after the link's last use, and then every 32 s** | 5.75 s; 34 s | 0.75 |
| The same with 25 s | 5.75 s; 27 s | 0.89 |

The other figures are from the simulated link, which has no TLS. Its 22 bytes a message add 15%, which takes the last row above 1 MB. Not built: TCP keep-alives, which a proxy answers and the socket's
counters hide; a server that keeps retransmitting, which backs off and fails when a NAT forgets the connection; and a server that dials, which it may not.

| Outage | Awake, seconds: median; worst of 8 | Paused with SIGSTOP |
|---|---|---|
| 1 s | **2.5; 3.8** | **2.8; 4.7** |
| 5 s | 0.65; 0.99 | 0.59; 0.62 |
| 20 s | 0.86; 1.13 | 0.59; 0.61 |
| 3 minutes | 0.70; 0.73 | 0.58; 0.64 |

The 2 s are missed when an outage destroys the connection and is shorter than about 4 s, or than 32 s after an idle hour.

## A reset discarded up to a window

`TestCutFirstCopyResumes` cuts a first copy five times and allows 30% more bytes. It failed rarely under load. Load alone gave at most 12% in several hundred runs, and stalls
of 3 ms to 1 s at random points gave less. But the laptop's own counter always showed only 1 to 2% more: the proxy had written bytes that never arrived.

A receiver that is *evenly* slower than its sender lets the window grow beyond its socket's receive buffer, since the queueing delay stays under the target. TLS reads about one record
at a time, so the rest waits in the proxy's send buffer. The proxy closes, the receiver's next credit draws a reset, and that discards the buffer. A mean pause of 100 or 300 µs
before all or a third of the Data messages reproduced it:

| Reads from the socket | Runs | Above 30% | Median | Worst |
|---|---|---|---|---|
| By TLS | 222 | 80 | 19% | 51% |
| Up to 1 MiB at once, into a pooled buffer | 237 | 0 | 3.6% | 18% |

A fixed `SO_RCVBUF` would turn off the kernel's tuning, and most systems cap it at about 200 KB.

## A second snapshot was the first again

The simulator (seed 5078) looped on empty state syncs. After a join, the next SnapshotRequest left before the announcement of that join, so the peer exported for the old base, and
found its shared export to fit. My first guess, a flaw in the sharing rule, changed nothing. On a real link the node would have downloaded the whole snapshot twice. The request now flushes the announcement.
