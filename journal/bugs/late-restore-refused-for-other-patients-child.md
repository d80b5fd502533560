# A late laptop refused to restore a patient because of another patient's visit

A tester, a model, found it on running nodes. One statement deleted two patients. A visit of the second had changed while a laptop was away, and the server had collected
the deletion. The laptop refused to restore the first patient, although it held her and all her visits. No node retained more.

**Cause.** A deletion marker did not say whose child its row had been, so every unverified child of the commit could be hers.

**Fix.** Collection computes each deleted child's parents as `restore` would, and leaves a 16-bit digest of each in the marker, beside a 16-bit digest of the foreign key.
`restore` refuses only for a child whose marker names the returning parent, or names none for that key. A scope's download omits the marks: a scoped node restores only its unsent deletions.

| Other option | Why not |
|---|---|
| A second checksum, of the reference's versions | It proves only that a child which the laptop holds has kept its parent. A new visit of another patient, the usual case, would still refuse. |
| Marks in the deleting commit | Every deletion of a child would send 9 incompressible bytes, and a deletion of format 4 that is not yet collected would gain nothing. |
| A count of children in the parent's deletion | A bulk deletion would read all its rows again, and a shared parent's count tells a scope about other scopes' rows. |
| A digest of the parent alone | A foreign key that is added after the collection would look like one without a child, and the child would be lost silently. |

**Cost.** 8 bytes for each foreign key outside the primary key, and 1 or 2 more, in each marker of such a table, for good. Collection builds the tombstone of each such row. Of 65,535 other parents, one shares a digest and still refuses.
A foreign key that is added later shares the digest of an older one as rarely; a child that only it had tied to the parent then stays deleted. Markers that earlier formats collected refuse as before.

**Test.** `internal/testing/sim/testdata/late_restores_beside_other_children`, `TestDownloadOmitsLastParentsOfMarkers`, and `fixed/late_restore_refused_for_other_patients_child.py`.
