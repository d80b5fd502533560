# The action `delete` hid a later patient with the row's key

**Found by** the scoped simulator. A renumbered patient was deleted, and another clinic inserted her last key. A laptop resolved her `delete` conflict with `delete`, which hid the new patient in a conflict.

**Cause.** That action deletes the row again, and each deletion of a moved row wrote a guard under its last key, against the inserts that its author had not seen. A scoped laptop lacks that key's record.

**Fix.** A resolution writes no guard for a row that was deleted already. The first deletion has written one, and an insert that is concurrent with the resolution can have seen the key free. That also holds between full nodes.

**Rejected.** Sending the scope that record. If the key update was concurrent with the deletion, nothing in the record names the hidden row.

**Test.** `TestConfirmedDeletionOfMovedRowHidesNoLaterInsertOfItsKey`.
