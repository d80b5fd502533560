# A collected photo failed each later write under `mesh_min_replicas`

**Found by** the laptops tester, a model. The insert of a photo ended in 1180. The server then fetched the photo, deleted its row and collected it. Each later write to the table failed with 1180 until the laptop reconnected.

**Cause.** The value was still recorded as awaited, and its pin as confirmed. Only a new link offered it again, so the laptop never learned that no server needs it.

**Fix.** A wait that finds a confirmed value on none of the answering servers withdraws the confirmation. The offer that follows makes a server with the node's commits scan its references. It then fetches a lost value,
or answers that it needs none, which ends the wait.

**Rejected.** Trusting `IsNeeded` in the answer about holders: a server that lacks the commit, or has not noticed a lost file, does not report the value as needed either.

**Cost.** One scan of the server's references. A write that begins during that scan can still fail once.

**Open.** `partly_collected_photo_fails_later_writes.py`. A pin has one state for all servers, so the answer of the remaining holder replaces that of the server which needs none.

**Tests.** `TestWaitForValueHoldersEndsForACollectedValue`, `TestWaitForValueHoldersSuppliesALostValueAgain` and `collected_awaited_photo_fails_later_writes.py`.
