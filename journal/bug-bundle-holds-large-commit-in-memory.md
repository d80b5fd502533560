# A bundle or state sync holds a large commit in memory (open)

The [fix for links](bug-large-commit-copied-for-each-link.md), by a model, left it. Writing a bundle with one commit of 300 MB took a node to 1,014 MB, and applying it 882 MB. With 100 commits they took 329 and 653 MB.

A bundle's record and a snapshot's frame each hold a whole segment. Splitting one changes both formats, and was not attempted. `bundle_holds_large_commit_in_memory.py` in `test/knownbugs` shows it.
