# A scoped node could not write a bundle for a full laptop

**Found by** the `record` tester, a model. `bundle write` failed with `unknown member`, even after the laptop's own bundle had been refused with a request for one.

**Cause.** A scoped node has only the enrolments of servers, administrators and its own scope, and kept the key of a bundle's writer only if it could apply the bundle.

**Fix.** It keeps the key of a refused bundle too, and the error says that the full laptop must write first. Sending every enrolment would add those of up to 600 laptops to each first download.

**Test.** `scoped_node_cannot_answer_bundle_of_full_laptop.py`.
