# A join through an empty member served an empty database

The sync tester, a model, found it. A clinic whose own first copy had been cut enrolled a laptop, and named only the enrolment as the laptop's first copy. `join` exited 0, and the laptop was ready with no rows.

A member now enrols nobody while it is empty, lacks its first copy or has lost commits. The error names the cause and suggests another member. `TestMemberWithIncompleteDataEnrolsNobody` shows it. The cost is that such a member cannot admit a node until it has synced or an operator has accepted the loss.
