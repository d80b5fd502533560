package scopelink

import (
	"encoding/binary"
	"fmt"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopesync"
)

// query is what a scoped node tells the sender of a download.
type query struct {
	rows scopesync.Request
	// tail is the commits that the node can add to a sealed copy itself.
	tail []causal.Range
	// The remaining fields are those of its receipt.
	copySummary
	envelopeGeneration uint64
	isSourceIsolated   bool
}

// newQuery needs installMutex.
func (r *Replica) newQuery() (q query, err error) {
	last := r.receipt.Load()
	q = query{
		tail:        r.ListTail(),
		copySummary: last.copySummary, envelopeGeneration: last.EnvelopeGeneration, isSourceIsolated: last.IsSourceIsolated,
	}
	q.rows, err = scopesync.NewRequest(r.Store)
	q.rows.NeedsWholeCopy = q.rows.NeedsWholeCopy || r.needsWholeCopy.Load()
	return q, err
}

func (q *query) encode() []byte {
	encoded := causal.AppendDots(wire.AppendBytes(nil, q.rows.Encode()), q.Tips)
	var flags uint64
	if q.isSourceIsolated {
		flags = 1
	}
	for _, number := range []uint64{q.Generation, q.envelopeGeneration, uint64(q.CommitCount), flags} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	for _, tail := range q.tail {
		encoded = binary.AppendUvarint(causal.AppendDot(encoded, causal.Dot{Epoch: tail.Epoch, Sequence: tail.First}), tail.Last)
	}
	return encoded
}

func decodeQuery(encoded []byte) (q query, err error) {
	reader := wire.NewReader(encoded)
	rows := reader.ReadBytes()
	q.Tips, q.Generation, q.envelopeGeneration = causal.ReadDots(&reader), reader.ReadUvarint(), reader.ReadUvarint()
	q.CommitCount, q.isSourceIsolated = int64(reader.ReadUvarint()), reader.ReadUvarint() == 1
	for reader.Err() == nil && len(reader.Remaining()) > 0 {
		first := causal.ReadDot(&reader)
		q.tail = append(q.tail, causal.Range{Epoch: first.Epoch, First: first.Sequence, Last: reader.ReadUvarint()})
	}
	if err = reader.Finish(); err == nil {
		q.rows, err = scopesync.DecodeRequest(rows)
	}
	if err != nil {
		return query{}, fmt.Errorf("%w: the request for a download: %w", replication.ErrProtocol, err)
	}
	return q, nil
}
