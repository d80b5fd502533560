# A bundle leaves a scoped node stale settings

**Found by** the scopes tester, a model. The laptop gave later rows to a reassigned member, or a listed account could not log in.

**Cause.** A bundle omitted the buckets of settings that equalled those of the last request, although the download for that request had changed them.

**Fix.** A bundle replaces every bucket.

**Cost.** Each bundle carries all of the scope's settings.

**Test.** `TestBundleReplacesSettingsThatALinkHasChanged`.
