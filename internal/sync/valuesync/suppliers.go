package valuesync

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// The suppliers of a value travel with its bytes. This file replicates those that a server learns of after other servers have the bytes:
// it announces them, and a node that missed the announcement searches before it refuses a read.

// ErrUnprovedWriter is the result of Replica.AuthorizeRead if only a scoped writer that is no known supplier references the value.
var ErrUnprovedWriter = errors.New("no connected server has the proof that the writer of the value had its bytes")

// authorizeUpload is authorizeRead, after a search for suppliers if that can change the result.
func (e *Exchange) authorizeUpload(ctx context.Context, reader Member, reference Reference) error {
	err := e.authorizeRead(reader, reference)
	if errors.Is(err, ErrUnprovedWriter) {
		e.searchSuppliers(ctx, rand.Uint64(), []valuestore.Key{reference.Key})
		err = e.authorizeRead(reader, reference)
	}
	return err
}

// searchSuppliers stores the suppliers that the reachable servers know for keys. It returns at once if it has been called for searchID.
func (e *Exchange) searchSuppliers(ctx context.Context, searchID uint64, keys []valuestore.Key) {
	e.mutex.Lock()
	isRepeated := slices.Contains(e.searchIDs, searchID)
	if !isRepeated {
		e.searchIDs = append(e.searchIDs[max(0, len(e.searchIDs)+1-maxSearchIDCount):], searchID)
	}
	e.mutex.Unlock()
	if isRepeated {
		return
	}
	e.queryServers(ctx, func(ctx context.Context, link *Link) {
		// A server that fails to answer counts as knowing no supplier.
		states, _ := link.sendQuery(ctx, &replication.ValueQuery{Kind: replication.QuerySuppliers, Keys: keys, SearchID: searchID})
		for index, state := range states {
			link.logFailure(e.addSuppliers(keys[index], state.Suppliers))
		}
	})
}

// AddAuthorizedWriters makes each scoped writer of a value that several commits reference its supplier, if that writer may read it.
func (e *Exchange) AddAuthorizedWriters(ctx context.Context, isScoped func(member string) bool) error {
	firstReferences, repeated := map[valuestore.Key]Reference{}, []Reference{}
	err := e.replica.ScanReferences(ctx, true, func(reference Reference) {
		if first, isKnown := firstReferences[reference.Key]; !isKnown {
			firstReferences[reference.Key] = reference
		} else if first.Commit != reference.Commit {
			repeated = append(repeated, first, reference)
		}
	})
	for _, reference := range repeated {
		writer, _ := e.replica.FindWriter(reference.Commit)
		if err == nil && isScoped(writer) && !e.hasSuppliers(reference.Key, []string{writer}) && e.replica.AuthorizeRead(writer, reference) == nil {
			err = e.addSuppliers(reference.Key, []string{writer})
		}
	}
	return err
}

func (e *Exchange) hasSuppliers(key valuestore.Key, members []string) bool {
	return !slices.ContainsFunc(members, func(member string) bool { return !slices.Contains(e.values.ListSuppliers(key), member) })
}

// addSuppliers stores members as suppliers of key. If one is new, a server that holds the value tells the other servers.
func (e *Exchange) addSuppliers(key valuestore.Key, members []string) error {
	if e.hasSuppliers(key, members) {
		return nil
	}
	if err := e.values.AddSuppliers(key, members); err != nil || !e.self.IsServer || !e.values.Has(key) {
		return err
	}
	for _, link := range e.listLinks((*Link).isToServer) {
		link.sendArrival(key)
	}
	return nil
}

func (l *Link) sendArrival(key valuestore.Key) {
	l.transport.SendMessage(&replication.ValueArrival{Key: key, Suppliers: l.exchange.listSuppliersFor(l.peer, key)})
}

// receiveSuppliers takes those of a server's arrival. A node that lacks the value gets them with its bytes.
func (l *Link) receiveSuppliers(arrival *replication.ValueArrival) error {
	e := l.exchange
	if !l.peer.IsServer || e.hasSuppliers(arrival.Key, arrival.Suppliers) || !e.values.Has(arrival.Key) {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return l.startPeerTaskLocked(func() { l.logFailure(e.addSuppliers(arrival.Key, arrival.Suppliers)) })
}
