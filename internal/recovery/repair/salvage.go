package repair

import (
	"bytes"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// salvagedCommit is what the log and the rows still say of an unsent commit that cannot be applied.
type salvagedCommit struct {
	header commit.Header
	// hasHeader is false if header has only what the rows and the schema records give.
	hasHeader  bool
	operations map[derive.RowID]*salvagedOperation
	// lacksOmittedWork is true if part of what addOmittedWork adds to the commit is unreadable.
	lacksOmittedWork bool
	// seen is set when the commit is rewritten: the target's commits that stand for its parents.
	seen causal.Coverage
}

type salvagedOperation struct {
	supersedes map[commit.Reference]bool
	writes     map[commit.Reference]commit.Write
}

// getSalvaged returns nil if the commit of stamp needs no salvage.
func (r *storeRepair) getSalvaged(stamp merge.Stamp) *salvagedCommit {
	if r.addCommit(stamp.Dot); r.target.GetGraph().Covers(stamp.Dot) || stamp.Dot.Sequence <= r.getLastHeldElsewhere(stamp.Dot.Epoch) {
		return nil
	}
	salvaged := r.salvaged[stamp.Dot]
	if salvaged == nil {
		salvaged = &salvagedCommit{header: commit.Header{Dot: stamp.Dot, Kind: stamp.Kind}, operations: map[derive.RowID]*salvagedOperation{}}
		r.salvaged[stamp.Dot] = salvaged
	}
	salvaged.header.Clock = max(salvaged.header.Clock, stamp.Clock)
	return salvaged
}

func (r *storeRepair) getOperation(stamp merge.Stamp, row derive.RowID) *salvagedOperation {
	salvaged := r.getSalvaged(stamp)
	if salvaged == nil {
		return nil
	}
	if salvaged.operations[row] == nil {
		salvaged.operations[row] = &salvagedOperation{map[commit.Reference]bool{}, map[commit.Reference]commit.Write{}}
	}
	return salvaged.operations[row]
}

// salvageCommit adds a commit from the log. Its body is empty if that is unreadable.
func (r *storeRepair) salvageCommit(read *commit.Commit) {
	r.addHeader(&read.Header)
	stamp := merge.GetStamp(&read.Header)
	salvaged := r.getSalvaged(stamp)
	if salvaged == nil {
		return
	}
	salvaged.header, salvaged.hasHeader = read.Header, true
	for _, dependency := range append([]causal.Dot{read.GetPredecessor()}, read.Parents...) {
		r.addCommit(dependency)
	}
	for operation, err := range commit.ReadOperations(read.Body) {
		if err != nil {
			return
		}
		row, written := derive.RowID{Table: operation.Table, Key: string(operation.Key)}, merge.Record{}
		written.Apply(&commit.Operation{Writes: operation.Writes}, stamp)
		r.addVersions(row, append(written.Versions, merge.ListLastValues(operation, stamp)...))
		for _, reference := range operation.Supersedes {
			r.addCommit(reference.ID.Dot)
			salvaged.operations[row].supersedes[reference] = true
		}
	}
}

// salvageRows recovers operations from every stored state of a row. Each version names the commit that wrote it,
// and each history record what a commit superseded, so the order of those states does not matter.
func (r *storeRepair) salvageRows() error {
	return r.scanRows(func(row derive.RowID, _ *merge.Record, versions []merge.Version, records []merge.Supersession) {
		r.addVersions(row, versions)
		r.addHistory(row, records)
	}, r.addSchemaRecord)
}

// rowVisitor receives a stored state of a row, with its versions and inline history, or else a large value or archived history.
// The large values of a state are nil.
type rowVisitor func(row derive.RowID, state *merge.Record, versions []merge.Version, records []merge.Supersession)

// scanRows reads all that the damaged files hold of rows and, unless visitSchemaRecord is nil, of the schema.
func (r *storeRepair) scanRows(visit rowVisitor, visitSchemaRecord func(key, value []byte)) error {
	var decoded merge.Record
	omitValue := func(version *merge.Version) error {
		version.Value = nil
		return nil
	}
	decodeHistory := func(encoded []byte) []merge.Supersession {
		if records, err := merge.DecodeHistory(nil, encoded); err == nil {
			return records
		}
		return nil
	}
	return kv.ScanDamaged(r.ctx, r.damaged, func(target kv.Space, key, value []byte) {
		row := derive.RowID{Table: commit.TableID(target.ID), Key: string(key)}
		switch {
		case value == nil, target.Kind == kv.KindRow && !merge.HasVersionsEncoding(value):
		case target.Kind == kv.KindRow && decoded.DecodeSeparated(value, omitValue) == nil:
			visit(row, &decoded, decoded.Versions, decodeHistory(decoded.History.Append(nil)))
		case target.Kind == kv.KindLargeValue && decoded.Decode(value) == nil:
			row.Key = string(derive.GetLargeValueRowKey(key))
			visit(row, nil, decoded.Versions, nil)
		case target.Kind == kv.KindArchive:
			row.Key = string(derive.GetArchivedRowKey(key))
			visit(row, nil, nil, decodeHistory(value))
		case target == kv.SchemaSpace && visitSchemaRecord != nil:
			visitSchemaRecord(key, value)
		}
	})
}

func (r *storeRepair) addVersions(row derive.RowID, versions []merge.Version) {
	for index := range versions {
		version := &versions[index]
		if version.Value == nil {
			continue
		}
		if operation := r.getOperation(version.Stamp, row); operation != nil {
			operation.writes[version.GetReference()] = commit.Write{
				Column: version.Column, Priority: version.Priority, Value: bytes.Clone(version.Value), Annotation: version.Annotation,
			}
		}
	}
}

func (r *storeRepair) addHistory(row derive.RowID, records []merge.Supersession) {
	for _, record := range records {
		r.addVersions(row, record.Versions)
		if operation := r.getOperation(record.By, row); operation != nil {
			for index := range record.Versions {
				if version := &record.Versions[index]; !version.IsLastValue() {
					operation.supersedes[version.GetReference()] = true
				}
			}
		}
	}
}

func (r *storeRepair) addSchemaRecord(key, value []byte) {
	record, err := store.DecodeSchemaRecord(key, value)
	if err != nil {
		return
	}
	if salvaged := r.getSalvaged(merge.Stamp{Dot: record.Dot, Clock: record.Clock, Kind: commit.KindSchema}); salvaged != nil {
		salvaged.header.Schema = schema.EncodeChanges(record.Changes)
	}
}
