# A laptop could not upload after its clinic had died

The fleet tester, a model, found it. The dead clinic had offered the laptop's commit behind 300 other segments. The hub held a claim on it, and `meshdb sync` hung.

The cause and fix are those of [the blocked clinic](dead-relay-blocks-other-clinic.md). `TestSegmentsOfADeadRelayBlockNoLaterOne` covers a lasting link and a one-shot sync.

**Cost.** Not measured.
