package valuesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// ErrUnavailable reports a value that no connected peer has sent.
var ErrUnavailable = errors.New("no connected peer has the value")

// errFetchCycle reports a download that can itself be waiting for the requester.
var errFetchCycle = errors.New("it is asking another server for the value")

// fetchMode says who needs a value.
type fetchMode int

const (
	fetchInBackground fetchMode = iota
	fetchAwaited
	// fetchForServer is fetchAwaited, but joins no download from a server that is not known to hold the value.
	fetchForServer
)

// Fetch returns once the value store has the value of reference, which a statement awaits. The caller has leased it.
func (e *Exchange) Fetch(ctx context.Context, reference Reference) error {
	e.recordLoss(reference)
	if err := e.fetchFrom(ctx, reference, e.listSources(reference), fetchAwaited); err != nil {
		return err
	}
	e.trimCache()
	return nil
}

func (e *Exchange) trimCache() {
	if e.self.IsServer {
		return
	}
	if err := e.values.TrimCache(e.replica.GetCacheBytes()); err != nil {
		e.logger.Warn("trimming the cache of lazy values failed", "error", err)
	}
}

// fetchForPeer makes a server fetch a value that a statement at the peer of requester awaits. For another server it asks only
// the laptops that have offered the value, so that requests cannot form a cycle.
func (e *Exchange) fetchForPeer(ctx context.Context, reference Reference, requester *Link) error {
	if e.values.Has(reference.Key) {
		return nil
	}
	sources, mode := e.listSources(reference), fetchAwaited
	if requester.peer.IsServer {
		mode = fetchForServer
		sources = e.listLinks(func(link *Link) bool { return !link.peer.IsServer && link.supply.held[reference.Key] })
	}
	return e.fetchFrom(ctx, reference, slices.DeleteFunc(sources, func(link *Link) bool { return link == requester }), mode)
}

// listSources returns the links to ask for a value: known holders, servers and laptops, and within each the newest link first.
func (e *Exchange) listSources(reference Reference) []*Link {
	ranks := map[*Link]int{}
	sources := e.listLinks(func(link *Link) bool {
		switch {
		case link.supply.held[reference.Key]:
			ranks[link] = 2
		case link.peer.IsServer:
			ranks[link] = 1
		}
		return ranks[link] > 0 || !link.peer.IsScoped || e.self.IsScoped
	})
	for _, link := range sources {
		if !link.transport.IsResponsive() {
			ranks[link] = -1
		}
	}
	if e.self.IsScoped {
		// The request names a row, which a node of another scope must not learn.
		sources = slices.DeleteFunc(sources, func(link *Link) bool { return e.authorizeRead(link.peer, reference) != nil })
	}
	slices.SortStableFunc(sources, func(left, right *Link) int { return cmp.Compare(ranks[left], ranks[right]) })
	slices.Reverse(sources)
	return sources
}

// fetchFrom asks sources in order, until the value store has the value of reference.
func (e *Exchange) fetchFrom(ctx context.Context, reference Reference, sources []*Link, mode fetchMode) error {
	var firstErr error
	for !e.values.Has(reference.Key) {
		if len(sources) == 0 && firstErr == nil {
			return ErrUnavailable
		} else if len(sources) == 0 {
			return fmt.Errorf("%w: %w", ErrUnavailable, firstErr)
		}
		source, err := e.waitForDownload(ctx, reference, sources[0], mode)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if errors.Is(err, errFetchCycle) {
			return err
		}
		if wasAbandoned := errors.Is(err, context.Canceled) && e.lifetime.Err() == nil; source == sources[0] && !wasAbandoned {
			sources, firstErr = sources[1:], cmp.Or(firstErr, err)
		}
	}
	return nil
}

// waitForDownload waits for the running download of a value, or else for one from link. It returns that download's link and result.
func (e *Exchange) waitForDownload(ctx context.Context, reference Reference, link *Link, mode fetchMode) (*Link, error) {
	e.mutex.Lock()
	d := e.downloads[reference.Key]
	if d == nil && link.lifetime.Err() != nil {
		e.mutex.Unlock()
		return link, context.Cause(link.lifetime)
	} else if d == nil {
		d = link.startDownloadLocked(reference)
	} else if mode == fetchForServer && d.link.peer.IsServer && !d.link.supply.held[reference.Key] {
		e.mutex.Unlock()
		return d.link, errFetchCycle
	}
	if d.userCount++; mode != fetchInBackground {
		d.markAwaitedLocked()
	}
	e.mutex.Unlock()
	select {
	case <-d.done:
		return d.link, d.err
	case <-ctx.Done():
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if d.userCount--; d.userCount == 0 {
		d.cancel()
	}
	return d.link, context.Cause(ctx)
}
