package history

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// RowHistory is the retained history of one row.
type RowHistory struct {
	RowName
	// Values holds what the row shows by column name, and is null if it is not shown.
	Values map[string]json.RawMessage `json:"values"`
	// OtherRows names the rows that also have its key, or were inserted under it.
	OtherRows []RowName  `json:"other_rows,omitempty"`
	Events    []RowEvent `json:"versions"` // newest first
}

// RowEvent is one commit's change to a row.
type RowEvent struct {
	Commit    Commit         `json:"commit"`
	Action    string         `json:"action"`
	Outcome   string         `json:"outcome,omitempty"`
	Columns   []ColumnChange `json:"columns"`
	IsPending bool           `json:"pending,omitzero"`
	// IsIncomplete is as in RowChange.
	IsIncomplete bool `json:"incomplete,omitzero"`
	// MovedTo is the new key of the row that the commit deleted or replaced, after a primary key update.
	MovedTo json.RawMessage `json:"moved_to,omitempty"`
	// OtherRowID is the RowName.ID of the changed row, if that is another with the same birth key.
	OtherRowID string `json:"other_row_id,omitempty"`
	// VersionVector holds, by node, the latest commit to the row up to this one. Only the newest event has one of more than
	// maxRepeatedVectorLength nodes.
	VersionVector map[string]causal.Dot `json:"version_vector,omitempty"`
}

// WriteRowHistory writes as JSON the RowHistory of a row; see readRowIndex. It holds one page of
// events at a time. A scoped node refuses a row without a commit since the last sync, unless the row is shown and allowsNoEvents is set.
func WriteRowHistory(ctx context.Context, output io.Writer, view *store.View, selector RowSelector, allowsNoEvents bool) error {
	return readRowIndex(ctx, view, selector, func(index *rowIndex) (err error) {
		result := RowHistory{Events: []RowEvent{}}
		if result.RowName, err = NameRow(index.table, index.key, index.namedRow); err != nil {
			return err
		}
		if result.Values, err = getShownValues(view, index.table, index.namedRow); err != nil {
			return err
		}
		if result.OtherRows, err = index.listOtherRows(); err != nil {
			return err
		}
		if view.GetScope() != nil && !slices.ContainsFunc(index.entries, func(entry indexEntry) bool { return view.IsInTail(entry.dot) }) {
			if allowsNoEvents && result.Values != nil {
				return json.NewEncoder(output).Encode(result)
			}
			return view.CheckFullNode("the history of a row before the last sync")
		}
		const suffix = "]}" // Events is the last field
		encoded, err := json.Marshal(result)
		if err != nil {
			return err
		}
		page, vectors, separator := bytes.NewBuffer(encoded[:len(encoded)-len(suffix)]), index.newVectorScanner(), ""
		err = index.scanPages(ctx, func(commits []Commit, partIndexes map[int]bool) error {
			effects, err := index.loadEffects(partIndexes)
			for encoder := json.NewEncoder(page); err == nil && len(commits) > 0; commits = commits[1:] {
				effect := effects[commits[0].ID]
				if !commits[0].IsPruned && mayLackWrites(index.table, effect) {
					if err := index.loadWrites(effect); err != nil {
						return err
					}
				}
				vector := vectors.takeVector(commits[0].Node)
				for _, effect := range index.selectEffects(effect) {
					change := describeEffect(index.table, effect)
					event := RowEvent{commits[0], change.Action, change.Outcome, change.Columns, change.IsPending, change.IsIncomplete, nil, "", vector}
					if id := (merge.RowID{Key: string(index.key), Generation: effect.Written.GetGeneration()}); len(effect.Written.Versions) > 0 && id != index.getRowID() {
						event.OtherRowID = formatRowID(id)
					}
					if event.MovedTo, err = readMovedKey(view, index.table, effect); err != nil {
						return err
					}
					page.WriteString(separator)
					err, separator = encoder.Encode(event), ","
				}
			}
			if err == nil {
				_, err = page.WriteTo(output)
			}
			return err
		})
		if err == nil {
			_, err = io.WriteString(output, suffix+"\n")
		}
		return err
	})
}

// readMovedKey returns the JSON of the key to which effect moved a row, or nil.
func readMovedKey(view *store.View, table *schema.Table, effect *merge.Effect) (json.RawMessage, error) {
	presence := effect.Written.GetPresence()
	// Only a deletion or a new generation moves a row. Any other presence version repeats the record of an earlier move.
	if len(presence) == 0 || presence[0].GetOwnMove() == nil || !presence[0].IsDeletion() && !effect.IsReplacement() {
		return nil, nil
	}
	return ReadKeyName(view, table, presence[0].GetOwnMove())
}

func getShownValues(view *store.View, table *schema.Table, row *merge.Row) (map[string]json.RawMessage, error) {
	if isShown, err := view.GetState().IsRowShown(table.ID, row); !isShown {
		return nil, err
	}
	values, err := new(merge.Projection).GetValues(table, row.BirthKey, row)
	if values == nil {
		return nil, err
	}
	shown := make(map[string]json.RawMessage, len(values))
	for position, column := range table.Columns {
		shown[column.Name] = encodeValue(column, values[position])
	}
	return shown, nil
}

// describeEffect returns the change, without its RowName, as the commit's author saw it.
func describeEffect(table *schema.Table, effect *merge.Effect) RowChange {
	change := RowChange{Action: ActionUpdate, Columns: []ColumnChange{}, IsIncomplete: effect.IsIncomplete}
	if presence := effect.Written.GetPresence(); effect.IsInsertion() {
		change.Action = ActionInsert
	} else if effect.IsReplacement() {
		change.Action = ActionReplace
	} else if len(presence) > 0 && presence[0].IsDeletion() {
		change.Action, change.IsPending = ActionDelete, presence[0].Priority == commit.Pending
	}
	change.Columns = append(change.Columns, describeKeyChange(table, effect)...)
	for _, column := range slices.Concat(table.Columns, table.DroppedColumns) {
		cell := ColumnChange{Column: column.Name, IsNameReused: column.Drop != nil && table.GetColumn(column.Name) != nil}
		before := effect.Superseded.GetRegister(column.ID)
		if change.Action == ActionInsert {
			before = nil
		}
		if len(before) > 1 && column.Policy == schema.PolicyMax {
			cell.Before = encodeValue(column, merge.GetShownValue(column, before))
		} else if len(before) > 0 {
			cell.Before = encodeValue(column, before[0].Value)
		}
		if after := effect.Written.GetRegister(column.ID); len(after) > 0 {
			isCarried := column.Drop != nil && change.Action != ActionUpdate // a row takes its dropped values along
			cell.After = encodeValue(column, after[0].Value)
			cell.setPending(column, after[0].Priority == commit.Pending && !isCarried && !isRestoredEdit(effect, &after[0]), len(effect.Written.GetPresence()) == 0 || effect.Written.GetPresence()[0].IsAffirmation())
		}
		totalBefore, totalAfter := merge.DescribeTotals(table, column, effect)
		if totalBefore != nil && change.Action != ActionInsert {
			cell.Before = encodeValue(column, totalBefore)
		}
		if totalAfter != nil {
			cell.After = encodeValue(column, totalAfter)
		}
		if cell.Discarded = listDiscardedValues(column, effect); cell.Before != nil || cell.After != nil {
			change.Columns = append(change.Columns, cell)
		}
	}
	if change.Outcome = describeOutcome(&change, effect); change.Outcome == OutcomeSplit {
		change.Columns = listSeparatedValues(table, effect)
	}
	return change
}

// isRestoredEdit reports whether written, the highest version that effect wrote in a cell, is a value that a resolution shows
// again with its row. Such a version is pending because it repeats one that the row still holds; see merge.Draft.Restore.
func isRestoredEdit(effect *merge.Effect, written *merge.Version) bool {
	presence := effect.Written.GetPresence()
	return written.Kind == commit.KindResolution && len(presence) > 0 && !presence[0].IsDeletion() && written.Generation == presence[0].Generation
}
