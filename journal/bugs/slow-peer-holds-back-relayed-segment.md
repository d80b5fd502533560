# A relayed segment stayed on a slow link

The sync tester, a model, found it. A segment counted as stalled only while no neighbour had a missing block, so a 2 MB commit stayed on a link of 32 kB/s while its writer was on loopback.

The blocks of all relayed segments now count as one link under the rule that moves log requests. After a second below 4 MB/s, a holder that supplies no blocks and is not known to be as slow is asked to rebuild the segment, or for its log. The case's `sync` takes 0.3 s; `TestSlowRelayedSegmentsMoveToAFastHolder` shows it. A move to a log drops the blocks that had arrived. In five configurations of `experiments/dissemination/fleetreturn`, one seed each, a fleet's return changed by at most 1.3 s of 52 to 122 s, and the worst server's duplicates rose from at most 1.4% to at most 2.6%.

**Cost.** Not measured.
