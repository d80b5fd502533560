# `repair` discarded the last copy of a row in a conflict

The operator tester, a model, found it on running nodes. A laptop edited a row that its server had deleted and collected. After `repair --peer` of an unrelated block, no node could `restore` it.

Its cause, fix, test and cost are those of [the discarded history](repair-discards-history-that-peer-pruned.md).
