# A link that had met a full disk never received again

The sync tester, a model, found it; the fix that lets a full node finish its upload caused it. Such a link ended only when the peer held every commit, which steady writes prevent, so the node received nothing after its disk had room again.

The link now ends when the peer holds the commits that existed at the failure, and tries to receive again after 30 s of a longer upload. `TestDrainingLinkEndsOrReceivesDespiteSteadyWrites` shows it. A disk that stays full downloads its refused commits again at that interval; that cost was not measured.
