# internal/sync/peer/lost_commits.go
# Flags: --faults backup --servers 2 --laptops 6 --mixed 60s
# A node knows only until its next start that it has lost commits.
s/^func (n \*Network) logLoss(loss \*Loss) {/& _ = n.store.Store.SetLocal(lossKey, nil, true)/
