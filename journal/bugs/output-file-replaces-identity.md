# `bundle write` and `export` replaced a node's own files

The operator tester, a model, noted it as a lead. `meshdb bundle write --data DIR laptop DIR/identity` succeeded, and destroyed the node's key.

**Cause.** Both commands rename their output over any regular file.

**Fix.** They refuse a path that is, or is inside, an entry that a node or backup keeps in its data directory, also through a link.
Other files are still replaced, since scripts write each bundle or export under one name.

`TestOutputFileNeverReplacesAFileOfANode` shows it. It costs nothing.
