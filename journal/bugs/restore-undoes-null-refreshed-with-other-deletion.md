# `restore` undid a NULL that was refreshed with another deletion

The history tester, a model, found it on running nodes. A branch clears a reference, deletes another parent in a second transaction, and is refreshed.
The node deletes the child's parent and merges. `restore` overwrote the branch's NULL.

**Cause.** The refresh combines both transactions. `separatePendingDetachments` takes a NULL for a cascade if its commit removes any row of the parent table.

**Fix.** In that case the refresh gives the NULL its transaction as the origin, in `separateRefreshedDetachments`.

**Test.** The scenario `refreshed_detachments`.

**Cost.** Such a refresh plans each detached row twice.
