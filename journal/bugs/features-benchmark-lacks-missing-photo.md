# `mesh_missing_values` lacked a photo in `meshbench features`

**Found by** a fixer, a model, in a run at scale 1.

**Cause.** The table was right. The benchmark's server had no `--advertise`, and in a cluster without a server a laptop copies the values that its peers have written. The laptop therefore held all 100 photos, and the check names only the first difference.

**Fix.** The benchmark advertises its server. Without that, the same error repeats at scale 0.03. With it, a run at scale 1 passes.
