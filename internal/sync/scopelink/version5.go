package scopelink

// This file serves clusters with nodes of cluster version 5. Those cannot read a download with several parts in the row form of a sealed copy.

// canSealParts reports whether each node that can receive a sealed copy reads scopesync.Content.HasParts.
func (r *Replica) canSealParts() bool {
	view := r.Store.AcquireView()
	defer view.Release()
	return view.RequireClusterVersion(6, "a sealed copy of several parts") == nil
}

// mayNeedRowFormOfOnePart reports whether a download that starts now must have one part.
func (r *Replica) mayNeedRowFormOfOnePart() bool {
	if r.IsScoped() || r.canSealParts() {
		return false
	}
	replicated, err := r.Servers.GetReplicated()
	return err != nil || replicated != nil && (r.Servers.IsIsolated() || r.Snapshots.NeedsStateSync(replicated))
}
