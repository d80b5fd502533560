# A used invitation enrolled a second node

The access tester, a model, found it. A member lets a join start over in a new directory until the first copy is done, and judged that only by its own contact with the node. After a join that finished through another member, the used invitation enrolled a second node, which locked out the first.

The first member now refuses once it has any sign of the node: a commit of it, another member's contact report on it, or the enrolment written again, which a member does when a join is repeated through it. `TestJoinThatFinishedThroughAnotherMemberCannotStartOver` shows all three. Such a repeated join costs one more commit. Until a sign arrives, this is the documented case of two nodes that redeem one invitation through members that are apart.
