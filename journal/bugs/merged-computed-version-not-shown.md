# No version of a conflict was marked as shown

The tester of the request record, a model, found it after two merges of computed values. The detail removes a branch's private origin from a copy of each version, and that copy then competed with its own original.
It now compares the stored version. `TestMergedComputedVersionIsMarkedAsShown` shows it.
