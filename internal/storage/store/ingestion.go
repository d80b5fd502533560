package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// Source is a change that does not consist of commits to apply: a state sync, a backfill, a scope's download or a step of a repair.
type Source interface {
	// AddTo computes the change from the ingestion's base. It is called again after ErrPathsChanged, which needs a call of LocateEpochs.
	AddTo(*Ingestion) error
}

// SourceFunc is a function that is a Source.
type SourceFunc func(*Ingestion) error

// AddTo implements Source.
func (f SourceFunc) AddTo(ingestion *Ingestion) error { return f(ingestion) }

// ErrNoChange is returned by a Source that has nothing to install. Ingest then returns nil.
var ErrNoChange = errors.New("the source has no change")

// Ingest runs source as a merge job. When it returns nil, the change is durable and visible; otherwise, and after a crash, either all of it or
// nothing is. Small local commits do not wait for it, and are applied again on top of its rows.
func (s *Store) Ingest(ctx context.Context, source Source) error {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.mergeLock.release()
	return s.repeatIngestionLocked(ctx, source)
}

// IngestExclusively is Ingest, but local transactions wait for it at their commit.
func (s *Store) IngestExclusively(ctx context.Context, source Source) error {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.mergeLock.release()
	s.exclusiveGate.Lock()
	defer s.exclusiveGate.Unlock()
	return s.repeatIngestionLocked(ctx, source)
}

func (s *Store) repeatIngestionLocked(ctx context.Context, source Source) error {
	for {
		if err := s.ingestLocked(ctx, source); errors.Is(err, ErrNoChange) {
			return nil
		} else if !errors.Is(err, ErrPathsChanged) {
			return err
		}
	}
}

func (s *Store) ingestLocked(ctx context.Context, source Source) error {
	job := s.startMergeJob(ctx)
	job.joinsRows = true
	defer job.Close()
	ingestion := newIngestion(job)
	defer ingestion.removeFiles()
	if err := source.AddTo(ingestion); err != nil {
		return err
	}
	if job.admission.RemainingGap == nil { // a backfill changes no table
		job.admission.arrivalKind = arrivallog.KindRows
	}
	job.SpilledPaths = append(ingestion.rowSpill.ListPaths(), ingestion.sideSpill.ListPaths()...)
	return job.Install()
}

// Ingestion receives the change of a Source. Unless a method says otherwise, it is not safe for concurrent use.
type Ingestion struct {
	job *mergeJob
	// rowSpill belongs to the fold. sideSpill has the log, the epochs and the writes of SpillWrites.
	rowSpill, sideSpill *kv.Spill
}

func newIngestion(job *mergeJob) *Ingestion { return &Ingestion{job, job.NewSpill(), job.NewSpill()} }

func (i *Ingestion) removeFiles() {
	i.rowSpill.RemoveFiles()
	i.sideSpill.RemoveFiles()
}

// PreparedChange is the change of a Source, computed without any lock. It must be discarded, also after Ingestion.Adopt.
type PreparedChange struct{ ingestion *Ingestion }

// PrepareChange runs source on base, and takes over the reference to that.
func (s *Store) PrepareChange(ctx context.Context, base *View, source Source) (*PreparedChange, error) {
	prepared := &PreparedChange{newIngestion(s.newMergeJob(ctx, base))}
	if err := source.AddTo(prepared.ingestion); err != nil {
		prepared.Discard()
		return nil, err
	}
	return prepared, nil
}

// Discard releases the change's view and files.
func (p *PreparedChange) Discard() {
	p.ingestion.removeFiles()
	p.ingestion.job.releaseInputs()
}

// Adopt moves prepared into the ingestion, which is empty. It returns false if the store has changed since prepared was started.
func (i *Ingestion) Adopt(prepared *PreparedChange) bool {
	other := prepared.ingestion
	if other.job.Base != i.job.Base {
		return false
	}
	i.job.admission, i.job.Result = other.job.admission, other.job.Result
	i.rowSpill, i.sideSpill, other.rowSpill, other.sideSpill = other.rowSpill, other.sideSpill, i.rowSpill, i.sideSpill
	return true
}

// GetBase returns the view that the change applies to.
func (i *Ingestion) GetBase() *View { return i.job.Base }

// GetPool returns the ingestion's context and workers.
func (i *Ingestion) GetPool() concurrent.Pool { return i.job.Pool }

// GetCatalog returns the schema after ApplySchema.
func (i *Ingestion) GetCatalog() *schema.Catalog { return i.job.Result.After.Catalog }

// ClaimResources marks the ingestion as large.
func (i *Ingestion) ClaimResources() { i.job.ClaimResources() }

// GetEpoch returns the record of epoch after the change.
func (i *Ingestion) GetEpoch(epoch causal.Epoch) causal.EpochRecord {
	return i.job.admission.GetRecord(epoch)
}

// SetEpoch adds or replaces a record.
func (i *Ingestion) SetEpoch(record causal.EpochRecord) {
	i.job.admission.Records[record.Epoch] = record
}

// IterateEpochs yields the records of SetEpoch.
func (i *Ingestion) IterateEpochs() iter.Seq[causal.EpochRecord] {
	return maps.Values(i.job.admission.Records)
}

// LocateEpochs adds runs, and returns the graph of the resulting commit set. No SetEpoch may follow.
func (i *Ingestion) LocateEpochs(runs []causal.Run) (*causal.Graph, error) {
	return i.job.LocateEpochs(runs, i.sideSpill)
}

// DescribeCommits gives the highest clock of the added commits, and the commits that are no heads afterwards.
func (i *Ingestion) DescribeCommits(clock causal.Clock, referenced causal.Coverage) {
	i.job.admission.Clock, i.job.admission.Referenced = clock, referenced
}

// AddSetting writes a replicated setting, unless the store has a newer version.
func (i *Ingestion) AddSetting(key string, version SettingVersion) {
	i.job.admission.AddSetting(key, version)
}

// ApplySchema adds schema commits that the store lacks. It precedes every change of rows.
func (i *Ingestion) ApplySchema(records []schema.Record) error {
	i.job.admission.SchemaRecords = records
	return i.job.ApplySchema(records)
}

// EditRows runs tasks whose rows fit in memory. No fold may follow.
func (i *Ingestion) EditRows(tasks []derive.FoldTask) error {
	return i.job.Result.Add(derive.ApplyTasks(i.job.Pool, i.job.Result.After, tasks))
}

// NewFold returns the ingestion's only fold in steps. The caller finishes it.
func (i *Ingestion) NewFold(size derive.StepSize) *derive.SteppedFold {
	return derive.NewSteppedFold(i.job.Pool, size, &i.job.Result, i.rowSpill)
}

// NewOperationSpill returns a temporary file that sorts operations for a fold. The caller removes it.
func (i *Ingestion) NewOperationSpill() *derive.OperationSpill {
	return derive.NewOperationSpill(i.job.Store.database, derive.StepSize(i.job.Store.options.StepBytes))
}

// SpillWrites adds writes to spaces that no fold writes. It is safe for concurrent use.
func (i *Ingestion) SpillWrites(writes kv.Layer) error {
	return i.sideSpill.AddLayer(concurrent.Pool{Context: i.job.Pool.Context, Size: 1}, writes)
}

// AddGap reserves positions in the log for added commits that arrive later.
func (i *Ingestion) AddGap(gap *commitlog.Gap) { i.job.admission.AddedGap = gap }

// FillFirstGap directs the entries of AppendLog into the log's first gap, of which remaining is left.
func (i *Ingestion) FillFirstGap(remaining *commitlog.Gap) { i.job.admission.RemainingGap = remaining }

// ReserveLogPositions leaves the next positionCount positions of the log free.
func (i *Ingestion) ReserveLogPositions(positionCount uint64) {
	i.job.admission.SkippedPositionCount = positionCount
}

// FillReservedPositions directs the entries of AppendLog to the reserved positions from first on.
func (i *Ingestion) FillReservedPositions(first uint64) { i.job.admission.FirstEntryPosition = &first }

// AppendLog adds one log entry for each batch, without applying its commits. It can run concurrently with the fold.
func (i *Ingestion) AppendLog(batches []commit.Batch) error {
	entries := make([]commitlog.Entry, len(batches))
	err := i.job.Pool.Run(len(batches), func(index int) error {
		entries[index] = commitlog.NewEntry(batches[index])
		return nil
	})
	if err != nil {
		return err
	}
	err = i.job.Store.log.SpillBodies(i.job.Pool, i.sideSpill, entries)
	i.job.admission.LogEntries = slices.Concat(i.job.admission.LogEntries, entries)
	return cmp.Or(err, i.job.Pool.Context.Err())
}
