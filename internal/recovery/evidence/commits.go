package evidence

import (
	"bytes"
	"context"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// Commit is what the log and the rows still say of an unsent commit that cannot be applied.
type Commit struct {
	Header commit.Header
	// HasHeader is false if header has only what the rows and the schema records give.
	HasHeader bool
	// HasBody is true if Operations come from the log.
	HasBody    bool
	Operations map[derive.RowID]*Operation
}

type largeValue struct {
	row       derive.RowID
	reference commit.Reference
}

// Operation is what is readable of a commit's change of one row.
type Operation struct {
	Supersedes map[commit.Reference]bool
	Writes     map[commit.Reference]commit.Write
}

// getSalvaged returns nil if the commit of stamp needs no salvage.
func (e *Evidence) getSalvaged(stamp merge.Stamp) *Commit {
	if e.addCommit(stamp.Dot); e.IsHeld(stamp.Dot) || stamp.Dot.Sequence <= e.GetLastHeldElsewhere(stamp.Dot.Epoch) {
		return nil
	}
	salvaged := e.Commits[stamp.Dot]
	if salvaged == nil {
		salvaged = &Commit{Header: commit.Header{Dot: stamp.Dot, Kind: stamp.Kind}, Operations: map[derive.RowID]*Operation{}}
		e.Commits[stamp.Dot] = salvaged
	}
	salvaged.Header.Clock = max(salvaged.Header.Clock, stamp.Clock)
	return salvaged
}

func (e *Evidence) getOperation(stamp merge.Stamp, row derive.RowID) *Operation {
	salvaged := e.getSalvaged(stamp)
	if salvaged == nil {
		return nil
	}
	if salvaged.Operations[row] == nil {
		salvaged.Operations[row] = &Operation{map[commit.Reference]bool{}, map[commit.Reference]commit.Write{}}
	}
	return salvaged.Operations[row]
}

// AddLoggedCommit adds a commit from the log. Its body is empty if that is unreadable.
func (e *Evidence) AddLoggedCommit(read *commit.Commit) {
	e.AddHeader(&read.Header)
	stamp := merge.GetStamp(&read.Header)
	salvaged := e.getSalvaged(stamp)
	if salvaged == nil {
		return
	}
	salvaged.Header, salvaged.HasHeader = read.Header, true
	salvaged.HasBody = salvaged.HasBody || len(read.Body) > 0 || read.OperationCount == 0
	for _, dependency := range append([]causal.Dot{read.GetPredecessor()}, read.Parents...) {
		e.addCommit(dependency)
	}
	for operation, err := range commit.ReadOperations(read.Body) {
		if err != nil {
			return
		}
		row, written := derive.RowID{Table: operation.Table, Key: string(operation.Key)}, merge.Record{}
		written.Apply(&commit.Operation{Writes: operation.Writes}, stamp)
		e.addVersions(row, append(written.Versions, merge.ListLastValues(operation, stamp)...))
		for _, reference := range operation.Supersedes {
			e.addCommit(reference.ID.Dot)
			salvaged.Operations[row].Supersedes[reference] = true
		}
	}
}

// ScanOperations recovers operations from every stored state of a row. Each version names the commit that wrote it,
// and each history record what a commit superseded, so the order of those states does not matter.
func (e *Evidence) ScanOperations(ctx context.Context, directory damage.Directory) error {
	return ScanRows(ctx, directory, func(row derive.RowID, _ *merge.Record, versions []merge.Version, records []merge.Supersession) {
		e.addVersions(row, versions)
		e.addHistory(row, records)
	}, e.addSchemaRecord)
}

func (e *Evidence) addVersions(row derive.RowID, versions []merge.Version) {
	for index := range versions {
		version := &versions[index]
		if version.Value == nil {
			if !e.IsHeld(version.Dot) {
				e.largeValues[version.Dot] = append(e.largeValues[version.Dot], largeValue{row, version.GetReference()})
			}
		} else if operation := e.getOperation(version.Stamp, row); operation != nil {
			operation.Writes[version.GetReference()] = commit.Write{
				Column: version.Column, Priority: version.Priority, Value: bytes.Clone(version.Value), Annotation: version.Annotation,
			}
		}
	}
}

func (e *Evidence) addHistory(row derive.RowID, records []merge.Supersession) {
	for _, record := range records {
		e.addVersions(row, record.Versions)
		if operation := e.getOperation(record.By, row); operation != nil {
			for index := range record.Versions {
				if version := &record.Versions[index]; !version.IsLastValue() {
					operation.Supersedes[version.GetReference()] = true
				}
			}
		}
	}
}

func (e *Evidence) addSchemaRecord(key, value []byte) {
	record, err := store.DecodeSchemaRecord(key, value)
	if err != nil {
		return
	}
	if salvaged := e.getSalvaged(merge.Stamp{Dot: record.Dot, Clock: record.Clock, Kind: commit.KindSchema}); salvaged != nil {
		salvaged.Header.Schema = schema.EncodeChanges(record.Changes)
	}
}
