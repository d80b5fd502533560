package changeset

import (
	"bytes"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// moveDestination is the key that a commit gave a row by a primary key update.
type moveDestination struct {
	commit causal.Dot
	key    string
}

// TraceAuthors sets the Author of each dependent whose reference a primary key update only took along, or a write of its group only
// repeated, to the commit that wrote it before, if that is retained.
func TraceAuthors(view *store.View, dependents []Dependent) error {
	rows, sources := view.NewRowReaders(), map[commit.TableID]map[moveDestination][]byte{}
	defer rows.Close()
	for index := range dependents {
		table := dependents[index].ForeignKey.Child.ID
		if sources[table] == nil {
			sources[table] = map[moveDestination][]byte{}
			err := view.ScanDeletedRows(table, func(key []byte, row *merge.Row) error {
				for _, presence := range row.GetPresence() {
					if destination := presence.GetMove(); destination != nil {
						sources[table][moveDestination{presence.GetOrigin(), string(destination)}] = bytes.Clone(key)
					}
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		if err := traceAuthor(&dependents[index], rows.GetReader(table), sources[table]); err != nil {
			return err
		}
	}
	return nil
}

// traceAuthor follows sources, the previous key of each moved row. Each step reaches an earlier commit.
func traceAuthor(dependent *Dependent, rows *store.RowReader, sources map[moveDestination][]byte) error {
	foreignKey := dependent.ForeignKey
	for key := dependent.ChildKey; ; {
		source := sources[moveDestination{dependent.Author, string(key)}]
		if source != nil {
			key = source
		} else if !slices.ContainsFunc(foreignKey.ChildIndex.Positions[:foreignKey.ColumnCount], func(position int) bool { return foreignKey.Child.Columns[position].Group != "" }) {
			return nil
		}
		timeline, err := ReadTimeline(rows, key)
		if err != nil {
			return err
		}
		previous := timeline.ReadRemovedRow(dependent.Author)
		if source == nil && !hasOnlyReference(foreignKey, previous) {
			return nil
		} else if source == nil {
			previous.AddVersion(merge.Version{Value: timeline.GetRow().Versions[0].Value, Priority: commit.Pending, Annotation: commit.Annotation{Generation: previous.GetGeneration()}})
		}
		values, err := new(merge.Projection).GetValues(foreignKey.Child, key, previous)
		if cascade.EncodeReference(foreignKey, values) != dependent.Reference {
			return err
		}
		dependent.Author = cascade.GetReferenceVersion(foreignKey, previous).GetOrigin()
	}
}

// hasOnlyReference reports whether superseded, the versions that an update replaced, has the stored columns of key and no presence.
func hasOnlyReference(key *schema.ForeignKey, superseded *merge.Row) bool {
	return len(superseded.GetPresence()) == 0 && !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		column := key.Child.Columns[position]
		return column.Generated.IsSet() || column.IsStored && len(superseded.GetRegister(column.ID)) == 0
	})
}
