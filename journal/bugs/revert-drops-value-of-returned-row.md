# A revert that returns a moved row drops another commit's value from its conflict

**Found by** `TestSavedStores`, in store 63184 of format 4. No rule of an older format is involved.

**How it showed.** An allergy was given to another patient, and that was reverted, while another node deleted it. Its `delete` conflict held a note that an earlier revert had put back. Undoing the second revert showed the row, and no conflict held that note.

**Cause.** The revert first returns the row, which writes each losing value again, and then removes what its target wrote. The target had repeated the same note, so the new copy passed for the target's.

**Fix.** A copy of a value that another commit had left in the deleted row stays.

**Test.** `TestSavedStoresOfFormat4`.
