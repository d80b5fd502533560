# A laptop's edit of one patient goes to the scope of another

**Found by** a survey of `TestPromisesHoldUnderFaults`, seed 5390.

**Cause.** A laptop inserted a patient and transferred her, while a server inserted the same key with tag zero. The download then withheld the laptop's own insert. Its next edit of the server's patient stored no tag, and on every other
node that means the insert of the edit's own epoch. So the edit counted as the transferred patient's, and reached her new clinic. Only the eviction of a whole record had ended the epoch.

**Fix.** A download of a partial record that omits an insert of the node's epoch ends that epoch, for any commit, since a child's reference has the same default.

**Cost.** One more epoch in that case.

**Test.** That seed.
