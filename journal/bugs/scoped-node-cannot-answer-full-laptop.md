# A scoped node could not write a bundle for a full laptop

**Found by** the `record` tester, a model. `bundle write` failed with `unknown member`, even after the laptop's own bundle had been refused with a request for one.

**Cause.** A scoped node has only the enrolments of servers, administrators and its own scope, and kept the key of a bundle's writer only if it could apply the bundle.

**Fix.** It keeps the key of a refused bundle too. That still needed a first bundle from the full laptop, so a download now has the enrolment of every full member that is not revoked.

**Cost.** One enrolment for each full laptop in a first download, and one more recipient in each bundle of a scoped node. Neither was measured.

**Tests.** `scoped_node_needs_first_bundle_of_full_laptop.py` and `scoped_node_cannot_answer_bundle_of_full_laptop.py`.
