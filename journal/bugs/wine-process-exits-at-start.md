# About one process in 1,000 exited at its start under wine

`TestMixedCluster` failed once in CI: `meshdb revert` exited with status 1 and no message, which meshdb never does.

**Cause.** The test hides wine's diagnostics. With them, 5 of 4,126 runs of `wine cmd /c exit` printed "failed to map the shared user data". Debian's wine 8 has no preloader,
and its loader lies just below that fixed address, so a randomly placed heap can cover it.

**Fix.** The test runs wine under `setarch --addr-no-randomize`. None of 5,308 runs then failed. The product is unchanged.
