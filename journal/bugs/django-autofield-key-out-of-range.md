# Django 5 cannot find rows by a generated key of an `AutoField`

**Found by** the clients tester, a model.

**Symptom.** `User.objects.get(pk=user.pk)` fails, and `exclude(pk=user.pk).delete()` deletes that user.

**Cause.** Generated keys exceed 32 bits, and Django 5 decides a comparison outside the field's range without a query.

**Fix.** None is possible in the server while keys stay distinct. Django decides before it sends anything, from a constant, and accepts only keys below 2^31.
Two copies of one data directory that start offline can differ only by chance, so with 31 bits some of their keys are equal, and an equal key merges two patients.
The manual gives the setting that widens Django's range; the script passes with it.

**Failed attempts.**
- A build that starts each table's counter below 2^31 passes the script on a running node. Its generator was then run for 10,000 fleets of 640 processes:

  | Unsynced rows of each process | Fleets with an equal key, 31 bits | With the 53 bits in use |
  |---|---|---|
  | 10 | 18 | 0 |
  | 1,000 | 1,751 | 0 |
  | 50,000 | 9,999 | 0 |

- Analysed only: a range for each member leaves 3.4 million keys for each of 640. A restored copy shares its range with the original, and two runs of 50,000
  then overlap in 3% of cases. A range that a peer leases to a process is safe, but a laptop that restarts offline has none.
- Refusing `integer AUTO_INCREMENT` stops the migrations of every Django version, and most hand-written schemas.

**Fixed in format 4** by [claimed ranges](../claimed-key-ranges.md).

**Test.** `TestMemberGeneratesIntKeysFromItsClaim` in `internal/sql/engine`.

**Cost.** None.
