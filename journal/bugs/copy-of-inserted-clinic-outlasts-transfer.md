# A clinic kept a patient after her transfer

**Found by** the scoped simulator. One server changed the clinic of a collision, while another, which knew only one insert, transferred that patient and added a visit. Her first clinic got the visit.

**Cause.** An update of a collision keeps the replaced value as a pending copy. The transfer had superseded only the original, and each value in a conflict counts.

**Fix.** The copy of an insert's reference does not count beside another reference for only that insert, which must have replaced it.

**Test.** `TestCopyOfInsertedClinicDoesNotOutlastTransfer`.
