package scopesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// After any of these errors of Install, nothing is installed.
var (
	// ErrStaleDownload reports a download for another base than the node's. A new request succeeds.
	ErrStaleDownload = errors.New("the download was made for an earlier state of this node")
	// ErrAlreadyInstalled is ErrStaleDownload for a download that the node's base includes.
	ErrAlreadyInstalled = fmt.Errorf("%w, which already has its rows", ErrStaleDownload)
	// ErrNeedsWholeCopy reports that the records which the download omits are not those that the node has computed.
	ErrNeedsWholeCopy = errors.New("the download does not account for every row that this node has written")
)

// InstallOptions configures Install.
type InstallOptions struct {
	// PrepareLocalValues, if set, returns values for store.Store.SetLocal that are written atomically with the download. covered has the commits of
	// the tail of before that the new base includes.
	PrepareLocalValues func(before *store.View, covered []causal.Range) (map[string][]byte, error)
	// Definitions, if set, are the node's own. With them, a change of scope hides no row of a shared table.
	Definitions *scope.Definitions
	// DelaysCommits makes local commits wait for a download that changes the scope. Otherwise one of them fails it with store.ErrTailRemains.
	DelaysCommits bool
	// Prepared, if set, is the result of PrepareInstall for the same download. The caller still discards it.
	Prepared *PreparedInstall
}

// InstallResult describes an installed download.
type InstallResult struct {
	Base                         store.ScopeState
	IsWhole                      bool
	RecordCount, EvictedKeyCount int // in the download
	// Covered has the commits that have left the tail.
	Covered []causal.Range
	// WasPrepared is true if the install has used InstallOptions.Prepared.
	WasPrepared bool
}

// Install makes the download in source the base of target, atomically and durably. It holds the merge lock while it reads source.
func Install(ctx context.Context, target *store.Store, source io.Reader, options InstallOptions) (InstallResult, error) {
	if !target.GetOptions().IsScoped {
		return InstallResult{}, fmt.Errorf("%w: this node is a full node", ErrInvalidDownload)
	}
	job, err := newInstallation(source, options.Definitions)
	if err != nil {
		return InstallResult{}, err
	}
	ingest := target.Ingest
	if options.DelaysCommits && changesScope(target, job.base.Name) {
		ingest = target.IngestExclusively
	}
	err = ingest(ctx, store.SourceFunc(func(ingestion *store.Ingestion) error {
		if options.Prepared != nil && ingestion.Adopt(options.Prepared.change) {
			job = options.Prepared.job
			job.result.WasPrepared = true
		} else if err := job.AddTo(ingestion); err != nil {
			return err
		}
		return job.addLocalValues(options)
	}))
	if err != nil {
		return InstallResult{}, err
	}
	// The install stands whatever happens to this, and the next one repeats it.
	if err := target.Confirm(target.GetGraph().Expand(job.base.Vector)); err != nil {
		target.GetOptions().Logger.Warn("confirming the commits of a download failed", "error", err)
	}
	job.result.Base, job.result.IsWhole = job.base, job.isWhole
	return job.result, nil
}

// PreparedInstall is the change of a download, computed without any lock.
type PreparedInstall struct {
	job    *installation
	change *store.PreparedChange
}

// PrepareInstall computes the install of source on base while source arrives. Install uses the result if the store has not changed meanwhile.
// It is nil for a change of scope, and for a small download, whose install would only delay the node's upload.
func PrepareInstall(ctx context.Context, base *store.View, source io.Reader, definitions *scope.Definitions) (*PreparedInstall, error) {
	job, err := newInstallation(source, definitions)
	if err != nil || !job.isLarge(base.Store) || changesScope(base.Store, job.base.Name) {
		return nil, err
	}
	change, err := base.Store.PrepareChange(ctx, base.Retain(), job)
	if err != nil {
		return nil, err
	}
	return &PreparedInstall{job, change}, nil
}

// Discard releases the view and the files of the change.
func (p *PreparedInstall) Discard() { p.change.Discard() }

func changesScope(target *store.Store, name string) bool {
	view := target.AcquireView()
	defer view.Release()
	return view.GetScope() != nil && view.GetScope().Name != name
}

// installation is the store.Source of a download.
type installation struct {
	header
	frames      frameReader
	definitions *scope.Definitions
	result      InstallResult

	ingestion   *store.Ingestion
	view        *store.View
	replacement store.BaseReplacement
	// tail is what remains of it.
	tail      commitlog.RangeSet
	tailIndex tailIndex
	// rules is nil without a tail, a change of scope or InstallOptions.Definitions.
	rules        *scope.Rules
	changesScope bool
	// coveredKeys has, for each table, the sorted keys that the commits of result.Covered wrote.
	coveredKeys map[commit.TableID][]string
	// keptChecksum is to equal omittedChecksum.
	keptChecksum atomic.Uint64
	// arrived bounds, by epoch, the commits of the received versions that their records lacked.
	arrived      map[causal.Epoch]causal.Range
	arrivedMutex sync.Mutex
}

// newInstallation reads the header of source.
func newInstallation(source io.Reader, definitions *scope.Definitions) (_ *installation, err error) {
	j := &installation{frames: frameReader{source: source}, definitions: definitions, arrived: map[causal.Epoch]causal.Range{}}
	j.header, err = j.frames.readHeader()
	return j, err
}

func (j *installation) isLarge(target *store.Store) bool {
	return j.changeCount >= uint64(newPartLimits(target).minStreamedKeyCount)
}

// AddTo implements store.Source.
func (j *installation) AddTo(ingestion *store.Ingestion) error {
	j.ingestion, j.view = ingestion, ingestion.GetBase()
	previous, checkReads := cmp.Or(j.view.GetScope(), new(store.ScopeState)), j.view.Store.GetGraph().WatchReads()
	if err := j.checkBase(previous); err != nil {
		return err
	}
	if err := j.addEpochs(); err != nil {
		return err
	}
	remaining := j.divideTail(previous)
	j.changesScope = previous.Name != j.base.Name
	defer j.tailIndex.close()
	tail, err := j.tailIndex.loadCommits(ingestion.GetPool().Context, j.view, remaining)
	if err != nil {
		return err
	}
	j.tail = newRangeSet(remaining)
	if len(tail) > 0 && j.changesScope && j.definitions != nil {
		j.rules = scope.NewRules(j.view.GetCatalog(), j.definitions)
	}
	if j.replacement, err = ingestion.ReplaceBase(j.base, j.manifest.Clock, tail); errors.Is(err, causal.ErrInvalidAncestry) {
		return fmt.Errorf("%w: %w", ErrInvalidDownload, err)
	}
	for _, step := range []func() error{j.readCoveredCommits, j.replaceSettings, j.addSchema, j.replaceRecords, j.saveArrivals} {
		if err == nil {
			err = step()
		}
	}
	return cmp.Or(checkReads(), err)
}

// checkBase fails unless previous is the base of the download's request, or is between that and the new one.
func (j *installation) checkBase(previous *store.ScopeState) error {
	includesPrevious := func(cursor scope.Cursor) bool { return cursor.Includes(previous.Cursor) }
	switch {
	case j.previousCursor == previous.Cursor && j.previousDigest == previous.Digest:
		return nil
	case previous.Cursor.Includes(j.base.Cursor) || previous.Digest == j.base.Digest && previous.Name == j.base.Name:
		return ErrAlreadyInstalled
	case j.isWhole && previous.CommitCount == 0:
		return nil
	case (includesPrevious(j.base.Cursor) || slices.ContainsFunc(j.earlierCursors, includesPrevious)) &&
		(j.isWhole || previous.Cursor.Sequence >= j.previousCursor.Sequence && j.omittedChecksum == 0):
		return nil
	}
	return ErrStaleDownload
}

func (j *installation) addEpochs() error {
	for _, remote := range j.manifest.Epochs {
		held := j.ingestion.GetEpoch(remote.Epoch)
		if held.Last > 0 && (held.Node != remote.Node || held.Continues != remote.Continues) || remote.Last > held.Last && remote.Epoch == j.view.Store.GetLocalEpoch() {
			return newHashMismatch(remote.GetTip())
		} else if remote.Last <= held.Last {
			continue
		}
		if remote.Pruned = remote.Last; held.GetLastExpired() < held.Last {
			remote.KeptCount = remote.Last - held.GetLastExpired()
		}
		j.ingestion.SetEpoch(remote.EpochRecord)
	}
	for _, tip := range j.base.Vector {
		if j.ingestion.GetEpoch(tip.Epoch).Last < tip.Sequence {
			return fmt.Errorf("%w: it lacks the epoch of commit %s", ErrInvalidDownload, tip)
		}
	}
	return nil
}

func newHashMismatch(dot causal.Dot) error {
	return fmt.Errorf("%w: the download holds a different history under commit ID %s", commit.ErrHashMismatch, dot)
}

// divideTail completes the vector of the new base, sets result.Covered, and returns the rest of the tail.
func (j *installation) divideTail(earlier *store.ScopeState) (remaining []causal.Range) {
	previous, covered := j.view.SelectBase(), causal.Coverage{}
	for _, tip := range j.base.Vector {
		dot := tip
		for ; !previous.Covers(dot) && !covered.Covers(dot); dot = j.ingestion.GetEpoch(dot.Epoch).Continues {
			covered.Add(dot)
		}
		covered.Add(dot)
	}
	for index, tip := range earlier.Vector {
		if !covered.Covers(tip) { // the sender does not know that this node has that one's epochs
			j.base.Vector, j.base.VectorHashes = append(j.base.Vector, tip), append(j.base.VectorHashes, earlier.VectorHashes[index])
		}
	}
	for _, commits := range j.view.ListTail() {
		last := min(covered[commits.Epoch], commits.Last)
		if last >= commits.First {
			j.result.Covered = append(j.result.Covered, causal.Range{Epoch: commits.Epoch, First: commits.First, Last: last})
		}
		if commits.First = max(commits.First, last+1); commits.First <= commits.Last {
			remaining = append(remaining, commits)
		}
	}
	return remaining
}

// readCoveredCommits sets coveredKeys, and compares the commits with the sender's.
func (j *installation) readCoveredCommits() error {
	j.coveredKeys = map[commit.TableID][]string{}
	err := j.view.ScanCommits(j.ingestion.GetPool().Context, j.result.Covered, func(held *commit.Commit) error {
		if index := slices.Index(j.base.Vector, held.Dot); index >= 0 && !held.Hash.Matches(j.base.VectorHashes[index]) {
			return newHashMismatch(held.Dot)
		}
		for body := held.Body; len(body) > 0 && !j.isWhole; {
			table, key, length := commit.MeasureOperation(body)
			j.coveredKeys[table], body = append(j.coveredKeys[table], string(key)), body[length:]
		}
		return nil
	})
	for table, keys := range j.coveredKeys {
		slices.Sort(keys)
		j.coveredKeys[table] = slices.Compact(keys)
	}
	return err
}

func (j *installation) replaceSettings() error {
	if len(j.replacedBuckets) == 0 {
		return nil
	}
	isOfTail := map[string]bool{}
	err := j.view.ScanSettings("", func(key string, version store.SettingVersion) {
		if j.tail[version.Dot.Epoch].Contains(version.Dot) {
			isOfTail[key] = true
		} else if isDownloaded(key) && bytes.IndexByte(j.replacedBuckets, byte(getSettingBucket(key))) >= 0 {
			j.replacement.ReplaceSetting(key, nil)
		}
	})
	for _, setting := range j.manifest.Settings {
		if setting.IsEffective() && !isOfTail[setting.Key] {
			j.replacement.ReplaceSetting(setting.Key, &store.SettingVersion{Clock: setting.Clock, Dot: setting.Dot, Value: setting.Value})
		}
	}
	return err
}

func (j *installation) saveArrivals() (err error) {
	for _, arrived := range j.arrived {
		err = cmp.Or(err, j.replacement.AddArrivedCommits(arrived))
	}
	return err
}

func (j *installation) addLocalValues(options InstallOptions) error {
	if options.PrepareLocalValues == nil {
		return nil
	}
	values, err := options.PrepareLocalValues(j.view, j.result.Covered)
	for key, value := range values {
		j.replacement.SetLocal(key, value)
	}
	return err
}

func (j *installation) addSchema() error {
	var records []schema.Record
	for _, record := range j.manifest.Schema {
		held, err := j.view.GetState().Get(kv.SchemaSpace, causal.AppendDot(nil, record.Dot))
		if err != nil {
			return err
		} else if held != nil {
			continue
		}
		changes, err := schema.DecodeChanges(bytes.Clone(record.Changes))
		if err != nil {
			return fmt.Errorf("%w: the schema changes of commit %s: %w", ErrInvalidDownload, record.Dot, err)
		}
		records = append(records, schema.Record{Clock: record.Clock, Dot: record.Dot, Changes: changes})
	}
	return j.ingestion.ApplySchema(records)
}
