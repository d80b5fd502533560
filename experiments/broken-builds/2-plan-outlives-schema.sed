# internal/sql/plancache/cache.go
# Flags: --faults kill,pause,restore,partition
# A connection reuses a plan after a schema change.
s/if cached.isSet && !cached.value.dependencies.AreCurrent(ctx) {/if cached.isSet \&\& !cached.value.dependencies.AreCurrent(ctx) \&\& key.stage == planner.StageBound {/
