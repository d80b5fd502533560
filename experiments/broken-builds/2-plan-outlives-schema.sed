# internal/sqlengine/plancache/cache.go
# A connection reuses a plan after a schema change.
s/if cached.isSet && !cached.value.dependencies.AreCurrent(ctx) {/if cached.isSet \&\& !cached.value.dependencies.AreCurrent(ctx) \&\& key.stage == planner.StageBound {/
