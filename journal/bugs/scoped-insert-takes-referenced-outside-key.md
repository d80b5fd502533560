# Deleting a mistaken insert cascades to an outside patient's references

**Found by** a reviewer, a model, as a lead. A laptop inserted the key of an outside patient and deleted it again, which removed a referral that named that patient as a relative.

**Cause.** The laptop took the absent key for an unused one, although a row that it held referred to it without a conflict.

**Fix.** That insert is refused.

**Cost.** An insert of an explicit key looks up each foreign key to its table that is no owner key.

**Test.** `TestInsertOfReferencedOutsideKeyIsRefused`.
