# `restore` gave a patient the child of another who had the same referenced value

The operator tester, a model, found it on running nodes. Two nodes gave one code to different patients, and one statement deleted both patients.

**Cause.** Children were searched under the row's last value among the rows of all its deletions, although one of those had removed another row with that value.

**Fix.** A child needs a writer among the deletions that removed the row with the child's value.

**Test.** The last scenario of `restores_under_older_references`. The tester's script passed on running nodes.

**Cost.** That of [the search under older values](restore-omits-child-of-older-referenced-value.md).
