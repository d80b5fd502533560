# A laptop that receives nothing reports a complete sync

**Found by** the console tester, a model. After it had reached an isolated server, a laptop only uploaded to a substitute, and `complete_as_of` advanced.

**Cause.** A link on which no download is due has no backlog.

**Fix.** Without any source of downloads the state is `interrupted`, with the problem `upload_only`. The laptop tells the server, which then counts the commits that it is behind.

**Test.** `TestScopedLaptopOfAnIsolatedServerOnlyUploadsToASubstitute`.
