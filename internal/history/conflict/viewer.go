package conflict

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"weak"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
)

// Viewer is who lists and resolves conflicts. A listing is recorded for its account and for its client, so that a listing
// by another client of a shared account does not stand for what this one saw.
type Viewer struct {
	Account string
	// Connection is nil for the requests with the node's token, as of the command line, which count as one client.
	Connection *ConnectionListings
}

// ConnectionListings holds the listings of one SQL connection or API login. Its zero value has none.
type ConnectionListings struct {
	encoded map[listingScope][]byte
	// commits holds the connection's latest commits since its first listing.
	commits []causal.Dot
}

// maxConnectionCommitCount bounds ConnectionListings.commits. A forgotten commit can only refuse more.
const maxConnectionCommitCount = 1024

// RecordCommit records a commit of the connection, which has therefore seen its values.
func (c *ConnectionListings) RecordCommit(dot causal.Dot) {
	if c.encoded != nil {
		c.commits = append(c.commits[max(0, len(c.commits)+1-maxConnectionCommitCount):], dot)
	}
}

// CopyListings returns the listings of c, without its commits, for a connection that acts for the same client.
func (c *ConnectionListings) CopyListings() ConnectionListings {
	listingMutex.Lock()
	defer listingMutex.Unlock()
	return ConnectionListings{encoded: maps.Clone(c.encoded)}
}

func (c *ConnectionListings) hasCommit(dot causal.Dot) bool {
	return c != nil && slices.Contains(c.commits, dot)
}

type listingScope struct{ account, branchName string }

func (v Viewer) getScope(source *store.Store) listingScope {
	return listingScope{v.Account, source.GetOptions().BranchName}
}

const (
	accountListingPrefix = "conflict-listings/"
	apiListingPrefix     = "conflict-api-listings/"
)

var (
	// listingMutex serializes the updates of records, and guards ConnectionListings.encoded and unsavedListings.
	listingMutex sync.Mutex
	// unsavedListings holds the records that a full disk has refused, until the next update of their key saves them.
	unsavedListings = map[storedKey][]byte{}
)

type storedKey struct {
	store weak.Pointer[store.Store]
	key   string
}

func readListings(source *store.Store, key string) (listingRecords, error) {
	if encoded, isUnsaved := unsavedListings[storedKey{weak.Make(source), key}]; isUnsaved {
		return decodeListings(encoded, nil)
	}
	return decodeListings(source.GetLocal(key))
}

// ListingReceipt describes one listing. It holds no view, so it can wait until the response has been sent.
type ListingReceipt struct {
	BranchName string
	// ShownIDs names the conflicts that the response holds, of which there can be none.
	ShownIDs []string
	vector   causal.Vector
	counted  listingCount
}

// NewListingReceipt returns the receipt, without ShownIDs, of a listing of view. hasReadAuthors is true for a query that has read the
// result of ReadAuthors, or the Commits of a conflict.
func NewListingReceipt(view *store.View, hasReadAuthors bool) ListingReceipt {
	return newCountReceipt(view, listingCount{HasUnknownAuthorFilter: hasReadAuthors})
}

// newCountReceipt is NewListingReceipt for a listing that has also counted the conflicts which pass counted.Filter, unless that is nil.
func newCountReceipt(view *store.View, counted listingCount) ListingReceipt {
	counted.OpenCount = view.GetTotalCounts().Conflicts
	if counted.HasUnknownAuthorFilter || counted.Filter != nil && counted.Filter.NeedsLog() {
		counted.PendingPositions = view.GetGaps().ListPositions()
	}
	return ListingReceipt{BranchName: view.Store.GetOptions().BranchName, vector: view.DescribeShownCommits(), counted: counted}
}

// RecordListing records that the viewer has received a listing. view is the listed one, or a later view of its store.
func (v Viewer) RecordListing(view *store.View, receipt ListingReceipt) error {
	shown := &listingRecord{vector: receipt.vector, isShown: true, conflicts: hashIDs(receipt.ShownIDs)}
	count := &listingRecord{vector: receipt.vector, count: receipt.counted}
	count.count.AreAllShown = int64(len(shown.conflicts)) == count.count.OpenCount
	return v.updateListings(view, func(client, account *listingRecords) error {
		for _, records := range []*listingRecords{client, account} {
			if err := records.removeClosed(view); err != nil {
				return err
			}
			*records = records.addShown(shown).addCount(count)
		}
		return nil
	})
}

// moveToAccount makes the client's records those of its account, after they have refused a resolution. A repeated request
// is then refused until any client of the account lists again, as a connection pool can do on another connection.
func (v Viewer) moveToAccount(view *store.View) error {
	return v.updateListings(view, func(client, account *listingRecords) error {
		for _, record := range client.selectRecords(true) {
			*account = account.addShown(record)
		}
		*client = nil
		return nil
	})
}

func (v Viewer) updateListings(view *store.View, update func(client, account *listingRecords) error) error {
	listingMutex.Lock()
	defer listingMutex.Unlock()
	client, account, err := v.loadListings(view.Store)
	if err == nil {
		err = update(&client, &account)
	}
	switch {
	case err != nil:
		return err
	case v.Connection == nil:
		err = saveListings(view.Store, apiListingPrefix+v.Account, client)
	case v.Connection.encoded == nil:
		v.Connection.encoded = map[listingScope][]byte{}
		fallthrough
	default:
		v.Connection.encoded[v.getScope(view.Store)] = client.encode()
	}
	return errors.Join(err, saveListings(view.Store, accountListingPrefix+v.Account, account))
}

// saveListings waits for an fsync if records name a conflict or pending history, because a resolution after a crash would otherwise have no check.
func saveListings(target *store.Store, key string, records listingRecords) error {
	encoded := records.encode()
	stored, err := target.GetLocal(key)
	if err == nil && !bytes.Equal(stored, encoded) {
		err = target.SetLocal(key, encoded, slices.ContainsFunc(records, func(record *listingRecord) bool {
			return len(record.conflicts) > 0 || len(record.count.PendingPositions) > 0
		}))
	}
	if errors.Is(err, disk.ErrFull) {
		unsavedListings[storedKey{weak.Make(target), key}] = encoded
		return nil // a node with a full disk still answers reads
	} else if err == nil {
		delete(unsavedListings, storedKey{weak.Make(target), key})
	}
	return err
}

// loadListings needs listingMutex.
func (v Viewer) loadListings(source *store.Store) (client, account listingRecords, _ error) {
	var clientErr error
	if v.Connection != nil {
		client, clientErr = decodeListings(v.Connection.encoded[v.getScope(source)], nil)
	} else {
		client, clientErr = readListings(source, apiListingPrefix+v.Account)
	}
	account, err := readListings(source, accountListingPrefix+v.Account)
	return client, account, errors.Join(clientErr, err)
}

// findOtherListings returns the records of any account that was shown one of selected, since the IDs can have come from it.
func findOtherListings(source *store.Store, selected []selectedConflict) (listingRecords, error) {
	others, err := source.ListLocal(accountListingPrefix)
	if err != nil {
		return nil, err
	}
	keys := slices.Collect(maps.Keys(others))
	listingMutex.Lock()
	defer listingMutex.Unlock()
	for unsaved := range unsavedListings {
		if unsaved.store.Value() == source && strings.HasPrefix(unsaved.key, accountListingPrefix) {
			keys = append(keys, unsaved.key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if records, err := readListings(source, key); err != nil || records.findOldestShown(selected) >= 0 {
			return records, err
		}
	}
	return nil, nil
}
