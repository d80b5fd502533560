# Slow links delivered most blocks twice

The replication tester, a model, gave a clinic three links of 48 kbit/s. It received 64% of its commits twice, without any fault. Four of 640 nodes had received up to 10% twice in an earlier
fleet run; that they had this cause is a guess.

**Cause.** A block was requested from a second neighbour after a fixed 2 s. The minimum window holds two blocks of 8 KB, which take longer than that on such a link.

**Fix.** The timeout also has the time that the node's fastest link needs for the blocks up to that one. With one fast link it is as before, so a slow peer still holds back only itself.

**Attempts.** The tester proposed timing a block from its link's last delivery. That fails where one block takes over 2 s, so it was not built. Measuring only blocks of exactly 8 KB changed nothing,
since a segment is divided evenly. Ignoring unresponsive links left 95 of 600 duplicates at 2,000 bytes a second, where every link counts as unresponsive between blocks.

**Result.** The script has 3% duplicates. In `TestEquallySlowLinksDeliverABlockOnce`, they fell from 99, 88, 60 and 8 of 600 to none, at 2,000 to 8,000 bytes a second.

**Cost.** Where all links are slow, a block of a link that stalls waits a few seconds longer.
