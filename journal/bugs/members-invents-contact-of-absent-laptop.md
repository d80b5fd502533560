# The member list invented contacts

The fleet tester, a model, found it. A reported link counted as open until the last contact with its observer. Bundles and one-shot syncs are contacts, but carry no reports, so a laptop that was off looked present and up to date.

Each node now records, for every member, when lasting links last led to it, and how many commits it held then. An open report holds only until that time. `TestBundlesDoNotProlongAReportedLink` shows it. It costs one more local value, saved once a minute.
