package changeset

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// referenceFilter tells from an operation alone that it leaves a row's references unchanged, which saves reading that row and its history.
type referenceFilter struct {
	table     *schema.Table
	keys      []*schema.ForeignKey
	operation commit.Operation
	written   merge.Record
}

// mayReferToColumn reports whether a reference can depend on the register id. It does on the presence and the key.
func (f *referenceFilter) mayReferToColumn(id commit.ColumnID) bool {
	written := f.table.GetPosition(id.GetOwner())
	return written < 0 || slices.ContainsFunc(f.keys, func(key *schema.ForeignKey) bool {
		return slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
			isGenerated := !f.table.Columns[position].IsStored && !slices.Contains(f.table.Primary.Positions, position)
			return position == written || isGenerated
		})
	})
}

// mayChangeReferences reports whether encoded writes or supersedes a register of a reference. It is true after a decoding error.
func (f *referenceFilter) mayChangeReferences(encoded *EncodedOperation) bool {
	return encoded.Decode(&f.operation) != nil ||
		slices.ContainsFunc(f.operation.Writes, func(write commit.Write) bool { return f.mayReferToColumn(write.Column) }) ||
		slices.ContainsFunc(f.operation.Supersedes, func(reference commit.Reference) bool { return f.mayReferToColumn(reference.Column) })
}

// mayMoveRow is mayChangeReferences, but false if each row of encoded is deleted or new, and so has no parent on one side.
func (f *referenceFilter) mayMoveRow(encoded *EncodedOperation) bool {
	if !f.mayChangeReferences(encoded) {
		return false
	} else if encoded.Decode(&f.operation) != nil {
		return true
	}
	f.written.Reset()
	f.written.Apply(&commit.Operation{Writes: f.operation.Writes}, merge.GetStamp(encoded.Header))
	return slices.ContainsFunc(f.written.ListGenerations(), func(generation uint32) bool {
		row := f.written.SelectRow(generation)
		return !row.IsDeleted() && (len(f.operation.Supersedes) > 0 || !writesShownRow(row))
	})
}

// writesShownRow reports whether the versions of one operation insert or return their row.
func writesShownRow(written *merge.Row) bool {
	return written.IsShown() && !written.Versions[0].IsDeletion() && !written.Versions[0].IsAffirmation()
}

// mayHaveOtherDependents reports whether the revert can have a dependent that no later commit has written: one whose reference the
// revert writes, or a displaced one; see listDisplacedKeys.
func (s DependentSearch) mayHaveOtherDependents() bool {
	catalog := s.view.GetCatalog()
	if !slices.ContainsFunc(s.chunks, func(chunk Chunk) bool { return len(catalog.Tables[chunk.Table].ForeignKeys) > 0 }) {
		return false
	}
	for _, table := range catalog.Tables {
		if slices.ContainsFunc(table.ReferencedBy, (*schema.ForeignKey).HasMoved) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(s.chunks, s.targetChunks), func(chunk Chunk) bool {
		table := catalog.Tables[chunk.Table]
		filter := referenceFilter{table: table, keys: slices.Concat(table.ForeignKeys, catalog.ListLastForeignKeys(table))}
		return len(filter.keys) > 0 && slices.ContainsFunc(chunk.Rows, func(row Row) bool {
			return slices.ContainsFunc(row.Operations, func(encoded EncodedOperation) bool { return filter.mayChangeReferences(&encoded) })
		})
	})
}
