# `upload_only` outlasted a download by bundle

Found by the console tester, a model. After a scoped laptop had downloaded from its substitute by bundle, `status` still said that it had received nothing from it.

**Cause.** The fix that kept the problem after its link had ended cleared it only on a working link.

**Fix.** It also ends once the last download is from that member. `TestDownloadByBundleEndsTheUploadOnlyProblem` shows it. It costs nothing.
