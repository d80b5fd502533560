package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// ErrMalformedKey reports a row key that does not match its table's primary key.
var ErrMalformedKey = errors.New("row key does not match the table's primary key")

// Projection computes the SQL values of rows. Its zero value is ready, and it reuses its buffers.
type Projection struct {
	// Cancellation, unless it is nil, can end the evaluation of generated columns.
	Cancellation context.Context

	values    []value.Value
	keyValues []byte
}

// GetValues returns a row's values by position, or nil if the row is not visible. key is its birth key. The result is valid
// until the next call.
func (p *Projection) GetValues(table *schema.Table, key []byte, row *Row) ([]value.Value, error) {
	// Suppression is not maintained while a table is dropped.
	if !row.IsShown() || row.IsSuppressed && table.Drop == nil || row.Verdicts != nil && row.HasVerdict(VerdictOutside) {
		return nil, nil
	}
	return p.GetHiddenValues(table, key, row)
}

// GetHiddenValues is GetValues without regard to presence. A column without versions has its Fill.
func (p *Projection) GetHiddenValues(table *schema.Table, key []byte, row *Row) ([]value.Value, error) {
	p.setStoredValues(table, row)
	key, spelling := row.getSpelledKey(key)
	if err := p.decodeKey(table, key, spelling); err != nil {
		return nil, err
	}
	ctx := cmp.Or(p.Cancellation, context.Background())
	if table.ComputeGeneratedContext(ctx, p.values); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return p.values, nil
}

func (p *Projection) setStoredValues(table *schema.Table, row *Row) {
	p.values = slices.Grow(p.values[:0], len(table.Columns))[:len(table.Columns)]
	for position, column := range table.Columns {
		p.values[position] = column.Fill
	}
	versions, values, generation := row.Versions, p.values, row.GetGeneration()
	for start, end := 0, 0; start < len(versions); start = end {
		shown := &versions[start]
		end = row.findRegisterEnd(start+1, shown.Column)
		position := table.GetPosition(shown.Column)
		if position < 0 {
			continue
		}
		if end > start+1 || shown.Generation < generation || row.mayHaveImpliedVersion(table.Columns[position]) {
			shown = row.findShownIn(table, table.Columns[position], versions[start:end])
		}
		if shown != nil {
			values[position] = coerce(table.Columns[position], shown.getLocalValue(table.Columns[position]))
		}
	}
	for _, position := range table.TermPositions {
		values[position], _ = row.getShownTotal(table, table.Columns[position])
	}
}

// decodeKey sets the primary key's values: from the key itself, or from its spelling.
func (p *Projection) decodeKey(table *schema.Table, key, spelling []byte) error {
	p.keyValues = p.keyValues[:0]
	for _, position := range table.Primary.Positions {
		length := value.GetKeyLength(key)
		if length < 0 {
			return ErrMalformedKey
		}
		column := table.Columns[position]
		var keyValue value.Value
		if column.Type.HasReversibleKey() {
			extended, isValid := value.DecodeKey(p.keyValues, key[:length])
			if !isValid {
				return ErrMalformedKey
			}
			keyValue, p.keyValues = extended[len(p.keyValues):], extended
		} else if valueLength := value.GetLength(spelling); valueLength > 0 {
			keyValue, spelling = spelling[:valueLength], spelling[valueLength:]
		} else {
			return ErrMalformedKey
		}
		// A key value that no longer fits stays as written: it is the row's identity.
		p.values[position], key = normalize(column, keyValue), key[length:]
	}
	if len(key) > 0 {
		return ErrMalformedKey
	}
	return nil
}

// GetShownValue returns what a column shows for a register in isolation: the highest version, or the greatest
// value if it merges by maximum. A value that does not fit the column's type shows as NULL, or as a rounded JSON document.
func GetShownValue(column *schema.Column, register []Version) value.Value {
	switch {
	case len(register) == 0:
		return column.Fill
	case column.Policy == schema.PolicyMax:
		return coerce(column, findGreatest(column, selectGeneration(register, register[0].Generation)).Value)
	}
	return coerce(column, register[0].Value)
}

func coerce(column *schema.Column, stored value.Value) value.Value {
	if column.MayHoldOtherTypes {
		return column.Type.CoerceForDisplay(stored)
	}
	return stored
}

// normalize returns stored in the column's current type, or unchanged if it does not fit.
func normalize(column *schema.Column, stored value.Value) value.Value {
	if column.MayHoldOtherTypes {
		if coerced, fits := column.Type.Coerce(stored); fits {
			return coerced
		}
	}
	return stored
}

// HaveSameValue reports whether two stored values of a column are the same in its current type.
func HaveSameValue(column *schema.Column, left, right value.Value) bool {
	return bytes.Equal(left, right) || column.MayHoldOtherTypes && bytes.Equal(normalize(column, left), normalize(column, right))
}
