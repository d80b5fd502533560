package scopesync

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
)

const (
	// partLifetime is how long new downloads can use a part. It bounds how long a row can be sent after it has left the scope.
	partLifetime = 10 * time.Minute
	// maxCachedPartCount and maxCachedPartBytes bound the parts of all scopes.
	maxCachedPartCount = 1024
	maxCachedPartBytes = 1 << 30
)

// sharedPart is a part without omissions: a whole copy, or the changes of a scope after afterSequence. Its fields are immutable.
type sharedPart struct {
	*part
	scopeName string
	selection uint64 // of Exporter.HashSelection
	createdAt time.Time
	// These fields are those of its scoping.Delta.
	cursor        scope.Cursor
	earlier       []scope.Cursor
	isWhole       bool
	afterSequence uint64
	sample        *keySample
	// vector has the tips of the nodes that the frames do not name.
	vector causal.Vector
}

// continues reports whether the part has the next changes after cursor, and few others. A whole copy continues the cursors of unknown processes.
func (p *sharedPart) continues(cursor scope.Cursor) bool {
	if p.isWhole {
		return cursor.Run != p.cursor.Run && !slices.ContainsFunc(p.earlier, func(earlier scope.Cursor) bool { return earlier.Run == cursor.Run })
	}
	includesCursor := func(other scope.Cursor) bool { return other.Includes(cursor) }
	if cursor.Sequence < p.afterSequence || cursor.Sequence >= p.cursor.Sequence || !includesCursor(p.cursor) && !slices.ContainsFunc(p.earlier, includesCursor) {
		return false
	}
	sample, neededCount := p.sample.listChanges(), 0
	for index := range sample {
		if sample[index].LastSequence > cursor.Sequence {
			neededCount++
		}
	}
	return isWithinOverhead(len(sample), neededCount)
}

// partCache has one reference to each shared part. It is safe for concurrent use.
type partCache struct {
	mutex sync.Mutex
	parts []*sharedPart // oldest first
	// scopeMutexes has a *sync.Mutex for each scope name, so that a request finds the part of the one before.
	scopeMutexes sync.Map
}

func (c *partCache) lockScope(name string) (unlock func()) {
	mutex, _ := c.scopeMutexes.LoadOrStore(name, new(sync.Mutex))
	mutex.(*sync.Mutex).Lock()
	return mutex.(*sync.Mutex).Unlock
}

func (c *partCache) addPart(added *sharedPart) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added.retain()
	c.parts = append(c.parts, added)
}

// removeParts calls isRemoved for each part, newest first.
func (c *partCache) removeParts(isRemoved func(*sharedPart) bool) {
	var removed []*sharedPart
	c.mutex.Lock()
	for index, cached := range slices.Backward(c.parts) {
		if isRemoved(cached) {
			removed, c.parts = append(removed, cached), slices.Delete(c.parts, index, index+1)
		}
	}
	c.mutex.Unlock()
	releaseParts(removed)
}

func releaseParts(parts []*sharedPart) {
	for _, released := range parts {
		released.release()
	}
}

// acquireChain returns new references to consecutive parts of the named scope, of which the first continues cursor. It leaves room for one more part.
func (c *partCache) acquireChain(scopeName string, cursor scope.Cursor, limits partLimits) (chain []*sharedPart) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for rowBytes := limits.frameRowBytes; ; {
		var next *sharedPart
		for _, cached := range slices.Backward(c.parts) {
			if cached.scopeName == scopeName && (next == nil || cached.cursor.Sequence > next.cursor.Sequence) && cached.continues(cursor) {
				next = cached
			}
		}
		if next == nil {
			break
		}
		size := next.measure()
		if rowBytes += size.maxRowBytes; !size.isFinal {
			rowBytes += max(0, limits.frameRowBytes-size.maxRowBytes)
		}
		if len(chain) > 0 && (len(chain)+2 > maxPartCount || rowBytes > limits.chainRowBytes) {
			chain = chain[:(len(chain)+1)/2] // one new part replaces the others, for later requests too
			break
		}
		chain, cursor = append(chain, next), next.cursor
	}
	for _, used := range chain {
		used.retain()
	}
	return chain
}

// RemoveExpiredParts removes the shared parts that are old, were selected by other definitions, or take too much of the disk.
func (e *Exporter) RemoveExpiredParts() error {
	selections := map[string]uint64{}
	e.cache.removeParts(func(cached *sharedPart) bool { selections[cached.scopeName] = 0; return false })
	for name := range selections {
		var err error
		if selections[name], err = e.HashSelection(name); err != nil {
			return err
		}
	}
	e.removeUnusableParts(selections)
	return nil
}

// removeUnusableParts is RemoveExpiredParts with the present selection of some scopes.
func (e *Exporter) removeUnusableParts(selections map[string]uint64) {
	now, keptCount, keptBytes := e.store.GetOptions().Now(), 0, int64(0)
	e.cache.removeParts(func(cached *sharedPart) bool {
		size := cached.measure()
		if selection, isKnown := selections[cached.scopeName]; isKnown && selection != cached.selection || size.hasFailed || now.Sub(cached.createdAt).Abs() > partLifetime {
			return true
		}
		keptCount, keptBytes = keptCount+1, keptBytes+size.byteCount
		return keptCount > maxCachedPartCount || keptBytes > maxCachedPartBytes
	})
	// The parts take at most half of the space that commits could use.
	if keptCount > 0 && e.store.GetDisk().CheckSpace(disk.WriterCommit, int(min(keptBytes, maxCachedPartBytes))) != nil {
		e.cache.removeParts(func(*sharedPart) bool { return true })
	}
}

// tableDigest is the result of digestTables for a catalog.
type tableDigest struct {
	catalog *schema.Catalog
	digest  uint64
}

// HashSelection identifies the definitions and schema commits that select the records of the named scope. Pins count as rows, like transfers.
func (e *Exporter) HashSelection(scopeName string) (uint64, error) {
	view, definitions, err := scoping.AcquireDefinitions(e.store, e.getDefinitions)
	if err != nil {
		return 0, err
	}
	defer view.Release()
	tables := e.tables.Load()
	if tables == nil || tables.catalog != view.GetCatalog() {
		tables = &tableDigest{catalog: view.GetCatalog()}
		if tables.digest, err = digestTables(view); err != nil {
			return 0, err
		}
		e.tables.Store(tables)
	}
	encoded, _ := json.Marshal([]any{scopeName, tables.digest, definitions.Root, definitions.Tables, definitions.Scopes[scopeName]}) // cannot fail
	return xxhash.Sum64(encoded), nil
}

// digestTables is store.View.DigestSchema without the commits that change only accounts, views and routines.
func digestTables(view *store.View) (digest uint64, _ error) {
	unrelatedKinds := []schema.Kind{schema.KindSetCredentials, schema.KindRecordRevocation, schema.KindCreateObject, schema.KindDropObject}
	records, err := store.LoadSchemaRecords(view.GetState())
	for _, record := range records {
		if slices.ContainsFunc(record.Changes, func(change schema.Change) bool { return !slices.Contains(unrelatedKinds, change.Kind) }) {
			digest += xxhash.Sum64(causal.AppendDot(nil, record.Dot))
		}
	}
	return digest, err
}
