# An abandoned transfer prevented resumption from another peer

The sync tester, a model, found it. A request offered only the largest staged transfer. A peer that lacked one of its commits started from the first row on every connection, until eight newer transfers had evicted it.

The receiver knows the peer's commit set, and now chooses among the chains that the peer can continue. The case finishes in 4 connections instead of 11; `TestRequestListsTheTransferThatItsSenderCanContinue` shows it. The protocol is unchanged.

**Cost.** Not measured.
