package changeset

import (
	"errors"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
)

// referenceTracer finds the references by key that children had before they became NULL, on a branch and in the view.
type referenceTracer struct {
	planners *rowPlanners
	key      *schema.ForeignKey
	// sources is nil until findSource needs it.
	sources map[moveDestination]*Row
}

// clearedReference is a reference that a branch's commit has set to NULL.
type clearedReference struct {
	writer causal.Dot
	// values is the child before that commit, or nil if a refresh has found that the view's parent must not get it back.
	values []value.Value
	// firstKey is as in listOperations, or nil if the child still has that key.
	firstKey []byte
}

// findClearedReference returns the last reference that child had on the branch, or nil unless the plan leaves it NULL.
func (t *referenceTracer) findClearedReference(child *plannedRow) (cleared *clearedReference, _ error) {
	if !child.showsNullReference(t.key) && !child.writesNullReference(t.key) {
		return nil, nil
	}
	operations, firstKey, err := t.listOperations(child)
	if err != nil || len(operations) == 0 || len(operations) == 1 && operations[0].Header.Kind != commit.KindMerge && firstKey == nil {
		return nil, err
	}
	values, err := t.copyViewValues(firstKey)
	if err != nil {
		return nil, err
	}
	if slices.Equal(firstKey, child.Key) {
		firstKey = nil
	}
	var earlier []*clearedReference
	for _, encoded := range operations {
		before := slices.Clone(values)
		if err := encoded.applyWrites(t.key.Child, values); err != nil {
			return nil, err
		}
		if cascade.EncodeReference(t.key, values) != "" {
			cleared = nil
		} else if encoded.Header.Kind == commit.KindMerge {
			if cleared, err = t.readRefreshedReference(encoded, values); err != nil {
				return nil, err
			}
		} else if cascade.EncodeReference(t.key, before) != "" {
			if cleared, err = t.findRepeatedReference(encoded, earlier); err != nil {
				return nil, err
			} else if cleared == nil {
				cleared = &clearedReference{encoded.Header.Dot, before, firstKey}
			}
		}
		if cleared != nil {
			earlier = append(earlier, cleared)
		}
	}
	return cleared, nil
}

// findRepeatedReference returns the element of earlier whose NULL encoded writes again, or nil unless encoded is such a revert.
func (t *referenceTracer) findRepeatedReference(encoded EncodedOperation, earlier []*clearedReference) (*clearedReference, error) {
	if encoded.Header.Kind != commit.KindRevert {
		return nil, nil
	}
	written, err := encoded.readWrites()
	if err != nil {
		return nil, err
	}
	for _, cleared := range earlier {
		if slices.ContainsFunc(written.Versions, func(version merge.Version) bool {
			return isReferenceColumn(t.key, version.Column) && version.Value.IsNull() &&
				(version.GetOrigin() == cleared.writer || version.GetFirstNullWriter() == cleared.writer)
		}) {
			return cleared, nil
		}
	}
	return nil, nil
}

// readRefreshedReference returns what recordClearedReference has added to encoded, a refresh's operation that results in values, or nil.
func (t *referenceTracer) readRefreshedReference(encoded EncodedOperation, values []value.Value) (*clearedReference, error) {
	var operation commit.Operation
	if err := encoded.Decode(&operation); err != nil {
		return nil, err
	}
	values = slices.Clone(values)
	for _, last := range merge.ListLastValues(&operation, merge.GetStamp(encoded.Header)) {
		if position := t.key.Child.GetPosition(last.Column); position >= 0 && last.IsClearedReference() {
			values[position] = merge.GetShownValue(t.key.Child.Columns[position], []merge.Version{last})
		}
	}
	if cascade.EncodeReference(t.key, values) != "" {
		return &clearedReference{writer: encoded.Header.Dot, values: values}, nil
	}
	for _, write := range operation.Writes {
		if isReferenceColumn(t.key, write.Column) && write.Value.IsNull() && !write.Origin.IsZero() {
			return &clearedReference{writer: write.Origin}, nil
		}
	}
	return nil, nil
}

// listOperations returns the branch's operations, under all of its keys, on the row that the plan shows or deletes at the key of child.
// firstKey is the key of that row in the view, or nil if the branch has inserted it.
func (t *referenceTracer) listOperations(child *plannedRow) (operations []EncodedOperation, firstKey []byte, _ error) {
	if child.writesDeletion() {
		end := slices.IndexFunc(child.Operations, func(encoded EncodedOperation) bool { return encoded.mayRemoveRow() })
		if end < 0 {
			return nil, nil, nil
		}
		moved, err := t.planners.plan.listOperationsAfterMove(child.table.ID, child.Operations[end])
		return slices.Concat(child.Operations[:end+1], moved), child.Key, err
	}
	for row := child.Row; row != nil && child.isShown; {
		current := row
		row, firstKey = nil, current.Key
		for _, encoded := range slices.Backward(current.Operations) {
			operations = append(operations, encoded)
			if encoded.isArrival() {
				row, firstKey = t.findSource(encoded), nil
				break
			}
		}
	}
	slices.Reverse(operations)
	return operations, firstKey, nil
}

// findSource returns the previous key of the row that arrival writes, with the earlier operations there, or nil for an insertion.
func (t *referenceTracer) findSource(arrival EncodedOperation) *Row {
	if t.sources == nil {
		t.sources = map[moveDestination]*Row{}
		for row := range t.planners.plan.iterateRows(t.key.Child.ID) {
			for index, encoded := range row.Operations {
				if presence, _ := encoded.readPresence(); presence != nil && presence.GetOwnMove() != nil {
					t.sources[moveDestination{encoded.Header.Dot, string(presence.GetOwnMove())}] = &Row{row.Key, row.Operations[:index]}
				}
			}
		}
	}
	return t.sources[moveDestination{arrival.Header.Dot, string(arrival.key)}]
}

// copyViewValues returns a copy of the result of readLastValues for the child at childKey, or NULLs if either is nil.
func (t *referenceTracer) copyViewValues(childKey []byte) ([]value.Value, error) {
	values := slices.Repeat([]value.Value{value.Null}, len(t.key.Child.Columns))
	if childKey == nil {
		return values, nil
	}
	stored, err := t.planners.readLastValues(t.key.Child, childKey)
	for position := range stored {
		values[position] = slices.Clone(stored[position])
	}
	return values, err
}

// readFormerReference returns the reference that child has in the view, or had there before a NULL that the branch has not seen. It is
// empty for a row that is new at its key.
func (t *referenceTracer) readFormerReference(child *plannedRow) (string, error) {
	if child.isShown && (!child.wasShown || child.removesRow) {
		return "", nil
	}
	values, err := t.copyViewValues(child.Key)
	if reference := cascade.EncodeReference(t.key, values); err != nil || reference != "" || !child.writesPendingNull(t.key) {
		return reference, err
	}
	timeline, err := ReadTimeline(t.planners.getPlanner(child.table.ID).rows, child.Key)
	if errors.Is(err, commitlog.ErrHistoryPending) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return cascade.EncodeReference(t.key, cascade.ReadPriorValues(t.key, values, &timeline)), nil
}
