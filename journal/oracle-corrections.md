# Failures that were the checker's

Each of these histories failed a check although the product was right. A model read each to its cause. All are regression seeds now.

| Test and seed | What the check missed | Correction |
|---|---|---|
| `-survey policies` 5000486, 12002757 | A merge or revert only made the policy prefer another value. The oracle took the hidden one for overwritten, and expected an undo to return it after a resolution had discarded it. | The value stays its own author's fact, also when that request is undone. |
| `-survey policies` 11000455, 11001724 | Undoing a revert let the policy settle a conflict. The oracle accepted the value that appeared, but not that the other went. | It accepts that if a conflict held the value, and the policy prefers another write. |
| `-survey keys` 11000720, 11000723 | A key update also moves a hidden duplicate. | That row's key, drug and dose count as written together. |
| `TestPolicyHistories` 7000024 | The prior value's own commit had been reverted, under `latest`. | The check looks for that revert's mark. |
| `TestPolicyHistories` 7000048 | A separation had moved the prior value to the other row. | The check looks there. |
| `TestPolicyHistories` 7000094 | A pending copy of an equal reference has an author too, who saw only one insert of the parent. | The reference model uses the same versions for tags as for identities. |
| `TestHistories` 7000069 | An update writes two equal pending copies of one write once. | The comparison does too. |
| `TestRandomHistories` 3582, 4129 | A `restore` was reverted, put in effect again, and reverted once more. That hides the edit that it had shown, in its `delete` conflict, as the first revert does. The check knew the restored row only by the restore's own commit. | It also accepts a commit whose settings put that restore in effect again. |
| `-survey keys` 12032784 | A resolution deleted a hidden duplicate, with the value of a column whose drop had seen it. The oracle ended such a value only with a shown row. | It ends it with a hidden duplicate too. |
| `-survey keys` 12041717 | A `restore` put a deleted value in a conflict, a revert showed it, and the revert of the `restore` deleted it again. The oracle counted such a value as its request's own only for a revert. | It does for `restore` and `choose` too, if no conflict held it before. |
| `-survey policies` 12056014 | The write that a policy preferred had been reverted, and put in effect again. | Only a revert that stands ends that preference. |

One check became stricter. After `separate`, the two inserts still counted as one row, so a write could be shown on either. It must now be on the insert that its author saw, unless that author held both.
