# The demo could wait for a laptop that had synced too early

A fixer, a model, saw `TestConsoleShowsTheDemo` time out once on a loaded machine: `clinic-north` and `laptop-field` kept different commit sets.

**Cause,** from the logs and the code. The laptop syncs once with `clinic-north`, and nothing made that wait for the edit of `clinic-south`.

**Fix.** The demo waits until the clinics have converged. No test forces the delay.

**Cost.** None.
