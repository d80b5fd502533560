# A collected photo failed each later write under `mesh_min_replicas`

**Found by** the laptops tester, a model. The insert of a photo ended in 1180. The server then fetched the photo, deleted its row and collected it. Each later write to the table failed with 1180 until the laptop reconnected.

**Cause.** The value was still recorded as awaited, and its pin as confirmed. Only a new link offered it again, so the laptop never learned that no server needs it.

**Fix.** A wait that finds a confirmed value on none of the answering servers withdraws the confirmation. The offer that follows makes a server with the node's commits scan its references. It then fetches a lost value,
or answers that it needs none, which ends the wait.

**Rejected.** Trusting `IsNeeded` in the answer about holders: a server that lacks the commit, or has not noticed a lost file, does not report the value as needed either.

**Cost.** One scan of the server's references. A write that begins during that scan can still fail once.

**Second fix.** Above one replica, the writes still failed while only some servers had collected the photo: a pin has one state for all servers. A wait that has lasted 0.6 s now offers the value to each server that neither holds nor needs it,
and counts one that still answers so. That offer names all commits of the node, not only its own, or a server that lacks another member's photo and its commit would count. It costs that server one scan for each such wait, which must end within the timeout.

**Tests.** `TestWaitForValueHoldersEndsForACollectedValue`, `TestWaitForValueHoldersSuppliesALostValueAgain`, `collected_awaited_photo_fails_later_writes.py` and `partly_collected_photo_fails_later_writes.py`.
