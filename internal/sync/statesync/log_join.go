package statesync

import (
	"bytes"
	"errors"
	"fmt"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// logStepBytes bounds the decoded segments of one step, unless a single segment is larger.
const logStepBytes = 48 << 20

// logJoin adds a snapshot's retained commits to the log. Their effects come with the rows, so it verifies
// them and applies nothing.
type logJoin struct {
	job     *store.MergeJob
	spilled *kv.Spill
	// chains checks hash chains and causal order. It starts each epoch where the log will continue it, and
	// must end at the records that the job admits.
	chains *store.Admission

	step      []commit.Segment
	stepBytes int
}

// graphWithRuns is the store's graph with the epochs of a snapshot's runs, on which the logged commits can depend.
type graphWithRuns struct {
	*causal.Graph
	joined   *causal.Graph
	admitted *store.Admission
}

func (g graphWithRuns) FindRecord(epoch causal.Epoch) *causal.LocatedRecord {
	if _, isAdmitted := g.admitted.Records[epoch]; isAdmitted {
		return g.Graph.FindRecord(epoch)
	}
	return g.joined.FindRecord(epoch)
}

// newLogJoin takes the graph that results from job.
func newLogJoin(job *store.MergeJob, joined *causal.Graph, spilled *kv.Spill) *logJoin {
	chains := store.NewAdmission(graphWithRuns{job.Store.GetGraph(), joined, job.Admission})
	for epoch, record := range job.Admission.Records {
		if record.Pruned > chains.GetRecord(epoch).Last {
			record.Last = record.Pruned
			chains.Records[epoch] = record
		}
	}
	return &logJoin{job: job, spilled: spilled, chains: chains}
}

func (l *logJoin) addSegments(segments []commit.Segment) error {
	for _, segment := range segments {
		size, err := segment.DecodeSize()
		if err != nil {
			return markInvalidSnapshot(err)
		}
		if l.stepBytes+size.DecodedBytes > logStepBytes {
			if err := l.runStep(); err != nil {
				return err
			}
		}
		// The job keeps the headers until it installs, and must not keep the whole frame with them.
		segment.Headers = bytes.Clone(segment.Headers)
		l.step, l.stepBytes = append(l.step, segment), l.stepBytes+size.DecodedBytes
	}
	if l.stepBytes > logStepBytes {
		return l.runStep() // before the next frame is read, which can be as large
	}
	return nil
}

func (l *logJoin) runStep() error {
	segments := l.step
	l.step, l.stepBytes = nil, 0
	batches := make([]commit.Batch, len(segments))
	err := l.job.Pool.Run(len(segments), func(index int) error {
		commits, err := segments[index].VerifyCommits()
		batches[index] = commit.Batch{Commits: commits, Segment: &segments[index]}
		return markInvalidSnapshot(err)
	})
	if err != nil {
		return err
	}
	var logged []commit.Batch
	for _, batch := range batches {
		admitted, err := l.admitBatch(batch)
		if err != nil {
			return err
		}
		logged = append(logged, commitlog.SplitBatch(admitted)...)
	}
	return appendToLog(l.job, l.spilled, logged)
}

// appendToLog adds one log entry for each batch, and spills the large bodies.
func appendToLog(job *store.MergeJob, spilled *kv.Spill, batches []commit.Batch) error {
	entries := make([]commitlog.Entry, len(batches))
	err := job.Pool.Run(len(batches), func(index int) error {
		entries[index] = commitlog.NewEntry(batches[index])
		return nil
	})
	if err != nil {
		return err
	}
	if err := job.Store.GetLog().SpillBodies(job.Pool, spilled, entries); err != nil {
		return err
	}
	job.Admission.LogEntries = append(job.Admission.LogEntries, entries...)
	return nil
}

// admitBatch returns the commits of batch that the log lacks.
func (l *logJoin) admitBatch(batch commit.Batch) (commit.Batch, error) {
	for index := range batch.Commits {
		// After a gap in the log, nothing here attests the hash that the first commit continues.
		first := &batch.Commits[index]
		if record, found := l.chains.Records[first.Dot.Epoch]; found && record.Last == record.Pruned && first.Dot.Sequence == record.Last+1 {
			record.Hash = first.PreviousHash
			l.chains.Records[first.Dot.Epoch] = record
		}
	}
	admitted, err := l.job.Store.AdmitBatch(l.chains, batch)
	l.chains.Commits, l.chains.SchemaRecords, l.chains.Settings = nil, nil, nil
	if !errors.Is(err, commit.ErrHashMismatch) {
		err = markInvalidSnapshot(err)
	}
	return admitted, err
}

func (l *logJoin) finish() error {
	if err := l.runStep(); err != nil {
		return err
	}
	expected := l.job.Admission.Records
	for _, records := range [...]map[causal.Epoch]causal.EpochRecord{expected, l.chains.Records} {
		for epoch := range records {
			if l.chains.Records[epoch] != expected[epoch] {
				return fmt.Errorf("%w: the commits of epoch %016x do not match its record", snapshot.ErrInvalid, uint64(epoch))
			}
		}
	}
	return nil
}
