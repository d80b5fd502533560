# Open: the drop of a `sum` column opens a needless conflict in a deleted row

A developer, a model, found it with `TestPolicyHistories` (seed 40067), in the simulator only. It also fails without the recent fixes of reverts under policies.

**Symptom.** The simulator reports that `ALTER TABLE items DROP COLUMN stock` "breaks a constraint". No declared constraint is broken: that message covers `schema` conflicts too. The drop opens one for `stock` in a deleted row that had no conflict, although it has seen every version of that row. The conflict is listed, so the failure is not silent, and the row stays deleted.

The steps that concern the row, read from the full history:

1. An update adds 1 to `stock`, which has the policy `sum`.
2. The row is deleted, and another is inserted with its key.
3. The update is reverted. That writes a term into the deleted row.
4. The revert is reverted. That replaces the term with a pending one, and the deleted row has no conflict.
5. `stock` is dropped.

**Cause.** Two rules disagree about a pending term in a deleted row. The rule for `delete` conflicts ignores it. `Row.hasUndecidedValue` in `internal/model/merge/drop.go` takes any term of a deleted row that the drop has seen and not accepted for a side of an open conflict. The reference has the same rule in `Row.isUndecided`, so only the check of schema commits notices.

**Attempts.** None; there was no time. Both functions could ignore pending terms. A `restore` of the row after a revert of the drop must then still return the right total.

**Test.** The last scenario of `documented_limits` has these steps and the needless conflict. It replaces the seed, whose history takes another course in later builds.
