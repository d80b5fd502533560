# `status` called commits saved that only damaged files held

The second operator tester, a model, damaged the first of 20 unsent commits. `status` showed the damage, but also "every commit is also saved on
another node", because it counted only the commits of the rolled-back store.

It now adds the commits of the last epoch that the rollback removed. That is a lower bound, and it can include confirmed ones.
`TestStatusCountsTheCommitsOfADamagedLog` in `test/e2e` shows it. The fix has no cost.
