package valuesync

import (
	"context"

	"meshdb/internal/sync/replication"
)

// FetchAll is the receiving half of Complete, for a peer of version 5 that gets no commits. It would never answer this node's offers.
func (l *Link) FetchAll(ctx context.Context) error {
	ctx, cancel := l.bindContext(ctx)
	defer cancel()
	if _, err := l.sendQuery(ctx, &replication.ValueQuery{Kind: replication.QueryCompletion}); err != nil {
		return err
	}
	return l.fetchAllHeld(ctx)
}
