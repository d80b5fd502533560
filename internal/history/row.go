package history

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/changeset"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// RowHistory is the retained history of one row.
type RowHistory struct {
	RowName
	// Values holds what the row shows by column name, and is null if it is not shown.
	Values map[string]json.RawMessage `json:"values"`
	Events []RowEvent                 `json:"versions"` // newest first
}

// RowEvent is one commit's change to a row.
type RowEvent struct {
	Commit    Commit         `json:"commit"`
	Action    string         `json:"action"`
	Columns   []ColumnChange `json:"columns"`
	IsPending bool           `json:"pending,omitzero"`
	// VersionVector holds, by node, the latest commit to the row up to this one.
	VersionVector map[string]causal.Dot `json:"version_vector"`
}

// GetRowHistory returns the history of the row whose key is rowKey; see ParseRowKey.
func GetRowHistory(view *store.View, tableName, rowKey string) (result RowHistory, err error) {
	table, err := FindTable(view.GetCatalog(), tableName)
	if err != nil {
		return result, err
	}
	key, err := ParseRowKey(table, rowKey)
	if err != nil {
		return result, err
	}
	rows := view.NewRowReader(table.ID)
	defer rows.Close()
	timeline, err := changeset.ReadTimeline(rows, key)
	if err != nil {
		return result, err
	}
	row := timeline.GetRow()
	if len(row.Versions) == 0 {
		return result, NewError(ErrNotFound, "table %s has never had a row with the key %s", table.Name, rowKey)
	}
	if result.RowName, err = NameRow(table, key, row); err != nil {
		return result, err
	}
	if result.Values, err = getShownValues(table, key, row); err != nil {
		return result, err
	}
	result.Events, err = describeEvents(view, table, timeline.ListEffects())
	return result, err
}

func getShownValues(table *schema.Table, key []byte, row *merge.Row) (map[string]json.RawMessage, error) {
	values, err := new(merge.Projection).GetValues(table, key, row)
	if values == nil {
		return nil, err
	}
	shown := make(map[string]json.RawMessage, len(values))
	for position, column := range table.Columns {
		shown[column.Name] = encodeValue(column, values[position])
	}
	return shown, nil
}

// describeEvents describes effects, which are oldest first, in the reverse order.
func describeEvents(view *store.View, table *schema.Table, effects []*merge.Effect) ([]RowEvent, error) {
	dots := make([]causal.Dot, len(effects))
	for index, effect := range effects {
		dots[index] = effect.Dot
	}
	commits, err := DescribeCommits(context.Background(), view, dots)
	if err != nil {
		return nil, err
	}
	events, vector := make([]RowEvent, len(effects)), map[string]causal.Dot{}
	for index, effect := range effects {
		vector[commits[effect.Dot].Node] = effect.Dot
		change := describeEffect(table, effect)
		events[index] = RowEvent{commits[effect.Dot], change.Action, change.Columns, change.IsPending, maps.Clone(vector)}
	}
	slices.Reverse(events)
	return events, nil
}

// describeEffect returns the change, without its RowName, as the commit's author saw it.
func describeEffect(table *schema.Table, effect *merge.Effect) RowChange {
	change := RowChange{Action: ActionUpdate, Columns: []ColumnChange{}}
	if presence := effect.Written.GetPresence(); effect.IsInsertion() {
		change.Action = ActionInsert
	} else if effect.IsReplacement() {
		change.Action = ActionReplace
	} else if len(presence) > 0 && presence[0].IsDeletion() {
		change.Action, change.IsPending = ActionDelete, presence[0].Priority == commit.Pending
	}
	for _, column := range slices.Concat(table.Columns, table.DroppedColumns) {
		cell := ColumnChange{Column: column.Name}
		before := effect.Superseded.GetRegister(column.ID)
		if change.Action == ActionInsert {
			before = nil
		}
		if len(before) > 1 && column.MergesByMax {
			cell.Before = encodeValue(column, merge.GetShownValue(column, before))
		} else if len(before) > 0 {
			cell.Before = encodeValue(column, before[0].Value)
		}
		if after := effect.Written.GetRegister(column.ID); len(after) > 0 {
			cell.After, cell.IsPending = encodeValue(column, after[0].Value), after[0].Priority == commit.Pending
		}
		if cell.Before != nil || cell.After != nil {
			change.Columns = append(change.Columns, cell)
		}
	}
	return change
}
