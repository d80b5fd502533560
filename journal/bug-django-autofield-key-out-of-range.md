# Django 5 cannot find rows by a generated key of an `AutoField` (open)

**Found by** the clients tester, a model.

**Symptom.** `User.objects.get(pk=user.pk)` fails, and `exclude(pk=user.pk).delete()` deletes that user.

**Cause.** Generated keys exceed 32 bits, and Django 5 decides a comparison outside the field's range without a query.

**Fix.** None yet.

**Failed attempts.** Only analysed. No server setting changes Django's range. Random 31-bit keys for `INT` columns collide with a
probability of about n^2 / 2^32 for n unsynced rows, which is near one half for one laptop's 50,000, and a collision merges two patients.
Refusing such columns would stop the migrations of older Django versions, which work.

**Test.** `test/knownbugs/testdata/django_autofield_key_out_of_range.py`, expected to fail.

**Cost.** None.
