package scopesync

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/transferfile"
)

// ErrBaseMissing reports a request whose base has a commit that the exporting node lacks, or cannot prove to have.
var ErrBaseMissing = errors.New("this node lacks commits that the scoped node already shows")

// Exporter makes the downloads of one store. It is safe for concurrent use.
type Exporter struct {
	heldNodes      heldNodes
	store          *store.Store
	getDefinitions func() (*scope.Definitions, error)
	indexer        *scoping.Indexer // nil on a scoped node
	claims         atomic.Pointer[autoincrement.ClaimList]
	tables         atomic.Pointer[tableDigest]

	directory transferfile.Directory
	limits    partLimits
	cache     partCache
}

// OpenExporter returns the only exporter of source, which must be closed before that. From then on, its deletions record their owners.
func OpenExporter(source *store.Store, getDefinitions func() (*scope.Definitions, error)) *Exporter {
	scoping.RecordOwners(source, getDefinitions)
	e := &Exporter{store: source, getDefinitions: getDefinitions, directory: transferfile.Directory{Store: source}, limits: newPartLimits(source)}
	if e.directory.RemoveFiles(partPrefix); !source.GetOptions().IsScoped {
		e.indexer = scoping.OpenIndexer(source, getDefinitions)
	}
	return e
}

// Close ends the exporter's background work. Each Download and Content must be closed.
func (e *Exporter) Close() {
	if e.indexer != nil {
		e.indexer.Close()
	}
	e.cache.removeParts(func(*sharedPart) bool { return true })
}

// WarmIndex is scoping.Indexer.WarmIndex, on a full node.
func (e *Exporter) WarmIndex(scopeName string) { e.indexer.WarmIndex(scopeName) }

// SettingSelector returns all settings of view that the scoped node may hold.
type SettingSelector = func(view *store.View) ([]snapshot.Setting, error)

// Download is the answer to one request. It holds a view until it is closed.
type Download struct {
	recordSource
	header  header
	content Content
	// coversTail is true if known has a commit of the receiver's tail.
	coversTail      bool
	hasNewTakenKeys bool
}

// Export returns the download of the named scope for request. That of a scoped store is a whole copy of its base.
func (e *Exporter) Export(ctx context.Context, scopeName string, request Request, selectSettings SettingSelector) (d *Download, err error) {
	checkReads := e.store.GetGraph().WatchReads()
	if e.indexer != nil {
		d, err = e.startFromIndex(ctx, scopeName, request)
	} else {
		d, err = e.startFromBase(scopeName, request)
	}
	if err != nil {
		return nil, cmp.Or(checkReads(), err)
	}
	d.header.previousCursor, d.header.previousDigest = request.Base.Cursor, request.Base.Digest
	d.header.manifest, d.header.names = &snapshot.Manifest{Clock: d.view.GetClock()}, nodeNames{}
	err = errors.Join(e.addTakenKeys(d, request), d.addEpochs(request), d.addSchema(request), d.addSettings(request, selectSettings), checkReads())
	for _, used := range d.content.parts {
		if used.tableOrder != nil && request.AcceptsParts {
			d.content.tableOrder = used.tableOrder
		}
		if err == nil && used.encoder.estimatedKeyCount < e.limits.minSharedKeyCount {
			_, err = used.waitForFrames(ctx, math.MaxInt)
		}
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	d.header.hasParts, d.header.hasAnyTableOrder = d.content.HasParts(), d.content.tableOrder != nil
	d.content.header = d.header.encode()
	return d, nil
}

// encodeKeys adds a new part to d, unless keys is empty. It closes keys.
func (e *Exporter) encodeKeys(d *Download, keys *keyList) error {
	if keys.listedCount == 0 {
		keys.close()
		return nil
	}
	started, err := e.startPart(d.recordSource, keys)
	if err == nil {
		d.addPart(started)
	}
	return err
}

// addPart takes over a reference to added.
func (d *Download) addPart(added *part) {
	d.content.parts, d.header.changeCount = append(d.content.parts, added), d.header.changeCount+uint64(added.encoder.estimatedKeyCount)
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

// GetContent returns the download's bytes, which are valid until it is closed.
func (d *Download) GetContent() *Content { return &d.content }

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
	return d.header.isWhole || d.coversTail || d.hasNewTakenKeys || len(d.content.parts)+len(d.header.manifest.Schema)+len(d.header.replacedBuckets) > 0
}

// Close releases the view and the content. Closing again does nothing.
func (d *Download) Close() {
	if d.content.Close(); d.view != nil {
		d.view.Release()
		d.view = nil
	}
}
