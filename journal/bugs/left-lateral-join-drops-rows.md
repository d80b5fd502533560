# LEFT JOIN LATERAL ran as an inner join

The review tester, a model, found it. Patients without a visit were missing.

The library's rules do not count a lateral join as outer: they fold a constant condition away and move conditions into its sides. The condition is now opaque, and those rules see an ordinary outer join.

`TestLeftLateralJoinKeepsEveryRow` shows it. No cost was measured.
