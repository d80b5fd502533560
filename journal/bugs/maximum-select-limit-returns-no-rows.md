# The greatest sql_select_limit emptied every result

The review tester, a model, found it. The variable's type turns 2^64 - 1 into -1.

A negative limit is now none.

`TestMaximumSelectLimitIsNoLimit` shows it. No cost was measured.
