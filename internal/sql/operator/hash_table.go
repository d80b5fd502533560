package operator

import (
	"cmp"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// HashKey is the concatenated AppendKey of its elements.
type HashKey struct{ expression.Tuple }

// Type implements sql.Expression.
func (k *HashKey) Type(*sql.Context) sql.Type { return types.LongBlob }

// WithChildren implements sql.Expression.
func (k *HashKey) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &HashKey{children}, nil
}

// Eval implements sql.Expression.
func (k *HashKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return newExpressionEncoder(ctx, k.Tuple).encodeRow(ctx, row)
}

// hashTable holds the right rows of a hash join. As a sql.RowIter, it returns the rows of the last probe.
type hashTable struct {
	node                       *plan.HashLookup
	entryEncoder, probeEncoder *keyEncoder // nil if the node has go-mysql-server's own keys

	// chains holds the indexes in entries of the first and last row of each key. It is nil before the first probe.
	chains  map[string]*[2]int
	entries []hashEntry
	next    int // index of the next row to return, or noEntry

	memory        reservation
	returnedCount int
}

type hashEntry struct {
	row  sql.Row
	next int // index of the next row with the same key, or noEntry
}

const noEntry = -1

// findRows returns the rows whose key equals that of probe. They are valid until the next call.
func (t *hashTable) findRows(ctx *sql.Context, builder sql.NodeExecBuilder, probe sql.Row) (sql.RowIter, error) {
	if t.chains == nil {
		if err := t.loadRows(ctx, builder, probe); err != nil {
			return nil, err
		}
	}
	key, err := t.encodeKey(ctx, t.probeEncoder, t.node.LeftProbeKey, probe)
	if err != nil {
		return nil, err
	}
	t.next = noEntry
	if chain := t.chains[string(key)]; chain != nil && (t.probeEncoder == nil || !t.probeEncoder.hasNull) {
		t.next = chain[0]
	}
	return t, nil
}

func (t *hashTable) loadRows(ctx *sql.Context, builder sql.NodeExecBuilder, probe sql.Row) error {
	if entryKey, ok := t.node.RightEntryKey.(*HashKey); ok {
		t.entryEncoder = newExpressionEncoder(ctx, entryKey.Tuple)
		t.probeEncoder = newExpressionEncoder(ctx, t.node.LeftProbeKey.(*HashKey).Tuple)
	}
	input, err := builder.Build(ctx, t.node.Child, probe)
	if err != nil {
		return err
	}
	t.chains = map[string]*[2]int{}
	err = forEachRow(ctx, input, func(row sql.Row) error {
		key, err := t.encodeKey(ctx, t.entryEncoder, t.node.RightEntryKey, row)
		if chain, index := t.chains[string(key)], len(t.entries); chain == nil {
			t.chains[string(key)] = &[2]int{index, index}
		} else {
			t.entries[chain[1]].next, chain[1] = index, index
		}
		t.entries = append(t.entries, hashEntry{row, noEntry})
		return cmp.Or(err, t.memory.addBytes(ctx, len(key)+EstimateRowBytes(row)))
	})
	return cmp.Or(err, input.Close(ctx))
}

func (t *hashTable) encodeKey(ctx *sql.Context, encoder *keyEncoder, key sql.Expression, row sql.Row) ([]byte, error) {
	if encoder != nil {
		return encoder.encodeRow(ctx, row)
	}
	hash, _, err := t.node.GetHashKey(ctx, key, row)
	if err != nil {
		return nil, err
	}
	return AppendKey(ctx, nil, types.LongBlob, hash)
}

// cancellationCheckInterval is the number of rows in memory that an operator handles between checks of its context.
const cancellationCheckInterval = 4096

func (t *hashTable) Next(ctx *sql.Context) (sql.Row, error) {
	if t.next == noEntry {
		return nil, io.EOF
	}
	if t.returnedCount++; t.returnedCount%cancellationCheckInterval == 0 && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	entry := t.entries[t.next]
	t.next = entry.next
	return entry.row, nil
}

func (t *hashTable) Close(*sql.Context) error { return nil }
