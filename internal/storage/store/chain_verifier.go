package store

import (
	"fmt"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// ChainVerifier checks the hash chains and the causal order of the commits that an ingestion adds to the log. It starts each epoch where the log will
// continue it, and must end at the records of Ingestion.SetEpoch.
type ChainVerifier struct {
	job    *mergeJob
	chains *admission
}

// graphWithRuns is the store's graph with the epochs of a snapshot's runs, on which the logged commits can depend.
type graphWithRuns struct {
	*causal.Graph
	joined   *causal.Graph
	admitted *admission
}

// FindRecord implements recordSource.
func (g graphWithRuns) FindRecord(epoch causal.Epoch) *causal.LocatedRecord {
	if _, isAdmitted := g.admitted.Records[epoch]; isAdmitted {
		return g.Graph.FindRecord(epoch)
	}
	return g.joined.FindRecord(epoch)
}

// NewChainVerifier takes the result of LocateEpochs.
func (i *Ingestion) NewChainVerifier(joined *causal.Graph) *ChainVerifier {
	chains := newAdmission(graphWithRuns{i.job.Store.graph, joined, i.job.admission})
	for record := range i.IterateEpochs() {
		if record.Pruned > chains.GetRecord(record.Epoch).Last {
			record.Last = record.Pruned
			chains.Records[record.Epoch] = record
		}
	}
	return &ChainVerifier{i.job, chains}
}

// VerifyBatch returns the commits of batch that the log lacks.
func (v *ChainVerifier) VerifyBatch(batch commit.Batch) (commit.Batch, error) {
	for index := range batch.Commits {
		// After a gap in the log, nothing here attests the hash that the first commit continues.
		first := &batch.Commits[index]
		if record, found := v.chains.Records[first.Dot.Epoch]; found && record.Last == record.Pruned && first.Dot.Sequence == record.Last+1 {
			record.Hash = first.PreviousHash
			v.chains.Records[first.Dot.Epoch] = record
		}
	}
	admitted, err := v.job.Store.admitBatch(v.chains, batch)
	v.chains.Commits, v.chains.SchemaRecords, v.chains.Settings = nil, nil, nil
	return admitted, err
}

// Finish fails unless the verified commits are exactly those that the ingestion's records need.
func (v *ChainVerifier) Finish() error {
	expected := v.job.admission.Records
	for _, records := range [...]map[causal.Epoch]causal.EpochRecord{expected, v.chains.Records} {
		for epoch := range records {
			if v.chains.Records[epoch] != expected[epoch] {
				return fmt.Errorf("the commits of epoch %016x do not match its record", uint64(epoch))
			}
		}
	}
	return nil
}
