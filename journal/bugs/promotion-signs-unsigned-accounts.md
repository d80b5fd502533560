# A promoted member signed accounts that the upgrade had discarded

The second operator tester, a model, created a superuser on a laptop of format 1. The upgrade discarded it, as intended. Inviting the laptop
again as an administrator then made the account appear on every node.

Each node keeps a copy of its format 1 accounts, and signed it whenever it was an administrator. An identity now records that its directory
has been an ordinary member's, and such a node never signs the copy. `TestPromotedMemberDoesNotSignItsAccountsOfFormat1` in `test/compatibility`
shows it. The identity file has one more optional field.

**Cost.** Not measured.
