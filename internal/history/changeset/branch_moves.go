package changeset

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A branch can give a row other keys before it removes it. Its merge writes only the first key, where the last operation on that
// row is a primary key update, and not the removal.

// listOperationsAfterMove returns the branch's operations on a row from its arrival under another key to its removal, or nil if
// it has not removed the row. move is the operation on a key of table that can have taken the row away.
func (p *Plan) listOperationsAfterMove(table commit.TableID, move EncodedOperation) (operations []EncodedOperation, _ error) {
	for {
		presence, err := move.readPresence()
		if presence == nil || presence.GetOwnMove() == nil {
			return operations, err
		}
		destination := p.findRow(table, presence.GetOwnMove())
		if destination == nil {
			return operations, nil
		}
		arrival := slices.IndexFunc(destination.Operations, func(encoded EncodedOperation) bool { return encoded.Header == move.Header })
		if arrival < 0 {
			return operations, nil
		}
		arrived, err := destination.Operations[arrival].readPresence()
		if arrived == nil || arrived.IsDeletion() {
			return operations, err
		}
		isRemoved := false
		for index := arrival; index < len(destination.Operations) && !isRemoved; index++ {
			move, operations = destination.Operations[index], append(operations, destination.Operations[index])
			if presence, err = move.readPresence(); err != nil {
				return nil, err
			}
			isRemoved = presence != nil && (presence.IsDeletion() || presence.Generation != arrived.Generation)
		}
		if !isRemoved {
			return nil, nil
		}
	}
}

// findRemovalAfterMove returns the operation that removed the row which move gave another key, or else move.
func (p *Plan) findRemovalAfterMove(table commit.TableID, move EncodedOperation) (EncodedOperation, error) {
	operations, err := p.listOperationsAfterMove(table, move)
	if len(operations) == 0 {
		return move, err
	}
	return operations[len(operations)-1], nil
}

// omitLaterRows returns r without the branch's operations on the rows that transactions put at its key after removing the first one.
// A row that returns to the key is still found by listOperationsAfterMove.
func (r *plannedRow) omitLaterRows() (*plannedRow, error) {
	if slices.ContainsFunc(r.Operations, func(encoded EncodedOperation) bool { return encoded.Header.Kind != commit.KindWrite }) {
		return r, nil // a revert or resolution can have restored the first row
	}
	// An update that changes the spelling of a key writes a live presence too.
	isArrival := !slices.ContainsFunc(r.table.Primary.Positions, func(position int) bool { return !r.table.Columns[position].Type.HasReversibleKey() })
	for index := range r.Operations {
		presence, err := r.Operations[index].readPresence()
		switch {
		case err != nil:
			return nil, err
		case presence == nil:
		case presence.IsDeletion():
			isArrival = true
		case isArrival:
			first := *r
			first.Row = &Row{Key: r.Key, Operations: r.Operations[:index+1]}
			return &first, nil
		}
	}
	return r, nil
}

// changesPresence reports whether an operation can have put a row at the key of r, or removed one.
func (r *Row) changesPresence() bool {
	return slices.ContainsFunc(r.Operations, func(encoded EncodedOperation) bool { return encoded.isArrival() || encoded.mayRemoveRow() })
}

// isMove reports whether the operation is a primary key update's on the old key.
func (o *EncodedOperation) isMove() bool {
	presence, _ := o.readPresence()
	return presence != nil && presence.GetOwnMove() != nil
}

// isArrival reports whether the operation writes an effective live presence, as an insertion and a primary key update on the new key do.
func (o *EncodedOperation) isArrival() bool {
	presence, _ := o.readPresence()
	return presence != nil && !presence.IsDeletion()
}

// mayRemoveRow reports whether the operation writes a presence, at any priority, that can delete or replace a row.
func (o *EncodedOperation) mayRemoveRow() bool {
	written, _ := o.readWrites()
	return slices.ContainsFunc(written.GetPresence(), func(presence merge.Version) bool {
		return presence.IsDeletion() || !presence.IsAffirmation() && (presence.Generation > 0 || presence.Priority == commit.Pending)
	})
}

// readPresence returns the effective presence version that the operation writes, or nil.
func (o *EncodedOperation) readPresence() (*merge.Version, error) {
	var operation commit.Operation
	if err := o.Decode(&operation); err != nil {
		return nil, err
	}
	write := operation.Writes[0]
	if write.Column != commit.PresenceColumn || write.Priority == commit.Pending {
		return nil, nil
	}
	return &merge.Version{Stamp: merge.GetStamp(o.Header), Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}, nil
}

// hasLastValues reports whether the operation is a refresh's deletion of a row that the branch had edited.
func (o *EncodedOperation) hasLastValues() bool {
	var operation commit.Operation
	return o.Header.Kind == commit.KindMerge && o.Decode(&operation) == nil &&
		slices.ContainsFunc(merge.ListLastValues(&operation, merge.Stamp{}), func(last merge.Version) bool { return !last.IsClearedReference() })
}

// readWrites returns a row with the versions that the operation adds, and the last values of its deletion.
func (o *EncodedOperation) readWrites() (*merge.Row, error) {
	var operation commit.Operation
	written, err := new(merge.Row), o.Decode(&operation)
	if err == nil {
		written.Apply(&commit.Operation{Writes: operation.Writes}, merge.GetStamp(o.Header))
		for _, last := range merge.ListLastValues(&operation, merge.GetStamp(o.Header)) {
			if !last.IsClearedReference() {
				written.AddVersion(last)
			}
		}
	}
	return written, err
}

// applyWrites sets the columns of values, a row of table, to the operation's effective writes.
func (o *EncodedOperation) applyWrites(table *schema.Table, values []value.Value) error {
	written, err := o.readWrites()
	if err != nil {
		return err
	}
	edited, err := new(merge.Projection).GetWrittenValues(table, o.key, written)
	for position := range edited {
		register := written.GetRegister(table.Columns[position].ID)
		if len(register) > 0 && register[0].Priority != commit.Pending || written.IsShown() && slices.Contains(table.Primary.Positions, position) {
			values[position] = edited[position]
		}
	}
	return err
}
