# Staggered joins timed each other out

The stress tester, a model, confirmed it from the journal. A link that opened on a standing queue measured it as its round trip, and added half of that to its target. Twelve joins on 256 kbit/s built a queue of 7 s, which the TLS handshake and the greeting both crossed within one timeout of 10 s.

The round trip now adds at most 300 ms to the target, and the greeting has its own timeout. `TestLinksThatOpenOnAStandingQueueDoNotMultiplyIt` shows it. The queue still grows by the least window of 12 KiB for each receiver, so about 25 at once on such an uplink would reach the timeout.
