package scopesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// ErrBaseMissing reports a request whose base has a commit that the exporting node lacks, or cannot prove to have.
var ErrBaseMissing = errors.New("this node lacks commits that the scoped node already shows")

// Exporter makes the downloads of one store. It is safe for concurrent use.
type Exporter struct {
	heldNodes heldNodes
	store     *store.Store
	indexer   *scoping.Indexer // nil on a scoped node
	shared    sharedDeltas
	claims    atomic.Pointer[autoincrement.ClaimList]
}

// OpenExporter returns the only exporter of source, which must be closed before that. From then on, its deletions record their owners.
func OpenExporter(source *store.Store, getDefinitions func() (*scope.Definitions, error)) *Exporter {
	scoping.RecordOwners(source, getDefinitions)
	if source.GetOptions().IsScoped {
		return &Exporter{store: source}
	}
	return &Exporter{store: source, indexer: scoping.OpenIndexer(source, getDefinitions)}
}

// Close ends the exporter's background work.
func (e *Exporter) Close() {
	e.shared.removeDeltas(func(*sharedDelta) bool { return true })
	if e.indexer != nil {
		e.indexer.Close()
	}
}

// SettingSelector returns all settings of view that the scoped node may hold.
type SettingSelector = func(view *store.View) ([]snapshot.Setting, error)

// Download is the answer to one request. It holds a view until it is closed.
type Download struct {
	view   *store.View
	header header
	// keys has the records to send or evict, in order.
	keys []scoping.Change
	// keptHashes, unless nil, has for each of keys the hashes of the omitted records just before it.
	keptHashes [][]byte
	// newSelector returns the source of those records for one goroutine.
	newSelector func() recordSelector
	// known is the part of the base that the receiver's graph has after the install.
	known *causal.CommitSet
	// coversTail is true if known has a commit of the receiver's tail.
	coversTail      bool
	hasNewTakenKeys bool
	shared          *sharedDelta // nil unless other downloads can have the same keys
}

// Export returns the download of the named scope for request. That of a scoped store is a whole copy of its base.
func (e *Exporter) Export(ctx context.Context, scopeName string, request Request, selectSettings SettingSelector) (d *Download, err error) {
	checkReads := e.store.GetGraph().WatchReads()
	if e.indexer != nil {
		d, err = e.startFromIndex(ctx, scopeName, request)
	} else {
		d, err = startFromBase(e.store, scopeName, request)
	}
	if err != nil {
		return nil, cmp.Or(checkReads(), err)
	}
	d.header.previousCursor, d.header.previousDigest, d.header.changeCount = request.Base.Cursor, request.Base.Digest, uint64(len(d.keys))
	d.header.manifest, d.header.names = &snapshot.Manifest{Clock: d.view.GetClock()}, nodeNames{}
	if err := errors.Join(e.addTakenKeys(d, request), d.addEpochs(request), d.addSchema(request), d.addSettings(request, selectSettings), checkReads()); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (e *Exporter) startFromIndex(ctx context.Context, scopeName string, request Request) (*Download, error) {
	graph := e.store.GetGraph()
	for _, head := range request.Base.Heads {
		if !graph.Covers(head) {
			return nil, fmt.Errorf("%w, such as %s", ErrBaseMissing, head)
		}
	}
	held := graph.Expand(slices.Concat(request.Base.Vector, request.TailTips))
	delta, shared, err := e.selectDelta(ctx, scopeName, request, held)
	if err != nil {
		return nil, err
	}
	d := &Download{view: delta.View, keys: delta.Changes, shared: shared, newSelector: func() recordSelector { return newMemberSelector(delta.Membership) }}
	if shared == nil {
		d.keys = slices.DeleteFunc(d.keys, func(change scoping.Change) bool {
			isOmitted := isComputedBy(held, change)
			if isOmitted {
				d.header.omittedChecksum += change.Fingerprint
			}
			return isOmitted
		})
	}
	// The graph of a scoped node keeps the nodes that it has, whatever they write later.
	isHeld := map[string]bool{request.Member: true}
	for _, tip := range slices.Concat(request.Base.Vector, request.TailTips) {
		isHeld[d.view.GetNodeName(tip)] = true
	}
	e.heldNodes.unite(scopeName, isHeld)
	base := store.ScopeState{Name: scopeName, Cursor: delta.Cursor, Heads: d.view.GetHeads(), CommitCount: d.view.GetCommitCount(), Digest: d.view.GetCommitSet()}
	isScopeNode := delta.ListScopeNodes()
	for path := range d.view.GetPaths().IterateTips() {
		if isHeld[path.Last.Node] || isScopeNode[path.Last.Node] {
			base.Vector, base.VectorHashes = append(base.Vector, path.Last.GetTip()), append(base.VectorHashes, path.Last.Hash)
		}
	}
	d.header.base, d.header.isWhole, d.header.earlierCursors, d.known = base, delta.IsWhole, delta.Earlier, graph.Expand(base.Vector)
	if delta.IsWhole && request.CanRetry && !request.NeedsWholeCopy && request.Base.Name == scopeName {
		if err := d.omitKnownRecords(ctx, delta.Membership, request); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

func (e *Exporter) addTakenKeys(d *Download, request Request) (err error) {
	if e.indexer == nil {
		d.header.base.TakenKeys = request.Base.TakenKeys
		return nil
	}
	claims := e.claims.Load()
	if claims == nil || claims.SettingsGeneration != d.view.GetSettingsGeneration() {
		if claims, err = autoincrement.LoadClaimList(d.view); err != nil {
			return err
		}
		e.claims.Store(claims)
	}
	d.header.base.TakenKeys, err = claims.ListTakenKeys(d.view, request.Member)
	d.hasNewTakenKeys = !slices.Equal(d.header.base.TakenKeys, request.Base.TakenKeys)
	return err
}

func (d *Download) addEpochs(request Request) error {
	live, graph, base := d.view.Store.GetGraph(), d.view.NewGraph(), &d.header.base
	checkReads := graph.WatchReads()
	for _, missing := range d.known.ListMissing(live.Expand(slices.Concat(request.Base.Vector, request.TailTips))) {
		record, _ := graph.GetRecord(missing.Epoch)
		record.Last, record.Pruned, record.KeptCount, record.Hash = missing.Last, missing.Last, 0, record.Hash.Abbreviate()
		if index := slices.Index(base.Vector, record.GetTip()); index >= 0 {
			record.Hash = base.VectorHashes[index]
		}
		d.header.manifest.Epochs = append(d.header.manifest.Epochs, snapshot.Epoch{EpochRecord: record})
	}
	previous := live.Expand(request.Base.Vector)
	d.coversTail = slices.ContainsFunc(request.TailTips, func(tip causal.Dot) bool { return d.known.GetLast(tip.Epoch) > previous.GetLast(tip.Epoch) })
	return checkReads()
}

func (d *Download) addSchema(request Request) error {
	if digest, err := d.view.DigestSchema(); err != nil || digest == request.schemaDigest {
		return err
	}
	records, err := store.LoadSchemaRecords(d.view.GetState())
	for _, record := range records {
		d.addNodeName(d.header.names, record.Dot)
		d.header.manifest.Schema = append(d.header.manifest.Schema, snapshot.SchemaRecord{Dot: record.Dot, Clock: record.Clock, Changes: schema.EncodeChanges(record.Changes)})
	}
	return err
}

func (d *Download) addSettings(request Request, selectSettings SettingSelector) error {
	settings, err := selectSettings(d.view)
	var digests settingDigests
	for _, setting := range settings {
		digests.addSetting(setting.Key, setting.Dot, setting.Value)
	}
	isReplaced := func(bucket int) bool { return request.NeedsAllSettings || digests[bucket] != request.settings[bucket] }
	for bucket := range digests {
		if isReplaced(bucket) {
			d.header.replacedBuckets = append(d.header.replacedBuckets, byte(bucket))
		}
	}
	for _, setting := range settings {
		if isDownloaded(setting.Key) && isReplaced(getSettingBucket(setting.Key)) {
			d.addNodeName(d.header.names, setting.Dot)
			d.header.manifest.Settings = append(d.header.manifest.Settings, setting)
		}
	}
	return err
}

// addNodeName adds the node of dot to names, unless the receiver's graph has it. A branch's commit has none.
func (d *Download) addNodeName(names nodeNames, dot causal.Dot) {
	named, isAdded := names[dot.Epoch]
	if !isAdded && !d.known.Covers(dot) {
		named.node = d.view.GetNodeName(dot)
	}
	if named.node != "" && dot.Sequence > named.last {
		names[dot.Epoch] = namedEpoch{named.node, dot.Sequence}
	}
}

// GetView returns the view that was exported. On a full node, its commits are the download's base.
func (d *Download) GetView() *store.View { return d.view }

// GetBase returns the base that the receiver has after the install.
func (d *Download) GetBase() store.ScopeState { return d.header.base }

// ListEarlierCursors returns scoping.Delta.Earlier.
func (d *Download) ListEarlierCursors() []scope.Cursor { return d.header.earlierCursors }

// IsWhole reports whether the download replaces all of the receiver's rows.
func (d *Download) IsWhole() bool { return d.header.isWhole }

// HasChanges is false if the install would change only the receiver's base: no record, schema commit, setting, taken key or commit of its tail.
func (d *Download) HasChanges() bool {
	return d.header.isWhole || d.coversTail || d.hasNewTakenKeys || len(d.keys)+len(d.header.manifest.Schema)+len(d.header.replacedBuckets) > 0
}

// Close releases the view. Closing again does nothing.
func (d *Download) Close() {
	if d.view != nil {
		d.view.Release()
		d.view = nil
	}
}

// isComputedBy reports whether a node with the commits in held has the changed record already.
func isComputedBy(held causal.Coverer, change scoping.Change) bool {
	return len(change.Writers) > 0 && !slices.ContainsFunc(change.Writers, func(writer causal.Dot) bool { return !held.Covers(writer) })
}
