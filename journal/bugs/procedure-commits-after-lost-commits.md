# A running procedure kept committing after its node had lost commits

The sync tester, a model, noted it as a lead. Readiness was checked only at the start of a command, so a procedure went on committing from stale rows after a peer had reported lost commits.

Each commit with changes now checks readiness too, and fails with the same error. `TestRunningCommandStopsCommittingWhenTheNodeIsNotReady` shows it; it was not run on separate processes. The cost of the second check was not measured.
