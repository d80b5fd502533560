# `repair` without a peer commits a received edit again (open)

An audit, by a model, noted it. A server receives two edits without confirming them, and corrects the second. The laptop's record of the first is damaged, so `repair` gives the second a new ID.
That copy outranks the correction. Both values are in an `update` conflict.

The damaged files do not show what a peer has received. No fix was attempted. Refusing would leave a laptop without a peer unrepaired. Keeping the original clock would show the correction, but a store
assigns each commit's clock itself. `repair_without_peer_repeats_received_edit.py` in `test/knownbugs` shows it.
