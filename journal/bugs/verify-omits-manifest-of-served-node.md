# `verify` missed a damaged manifest

The operator tester, a model, found it on running nodes. On a served node it reported no problem, while every backup failed.

**Cause.** Only a start checked the manifest.

**Fix.** `verify` and `backup` compare it with the watermark, and restore it from its mirror. If both are damaged, they fail.

**Test.** `TestCheckOfARunningStoreRestoresItsManifest`.

**Cost.** They read both files; not measured.
