# Status claimed a copy that its only peer had lost

The fleet tester, a model, found it. A confirmation was permanent and named no member, so `status` said that every commit was saved elsewhere after the only other node had been restored from an older copy.

When a link shows lost commits, a newer bundle arrives or a member is revoked, the node now compares its own commits with its last contact with each member that is not revoked. Those that none shows are durably unconfirmed again, which also keeps them from collection. Bundles carry their time, so that repeating an old one withdraws nothing. `TestCommitThatItsOnlyHolderLostIsUnconfirmed` and `TestOldBundleWithdrawsNoConfirmation` show it. A commit that the lost member had passed on counts as unconfirmed until the next sync.

**Cost.** Not measured.
