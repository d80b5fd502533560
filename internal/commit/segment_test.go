package commit

import (
	"github.com/stretchr/testify/require"
	"meshdb/internal/causal"
	"meshdb/internal/value"
	"testing"
)

func TestSegmentRoundTrip(t *testing.T) {
	commits := []Commit{{Header: Header{Dot: causal.Dot{Epoch: 7, Sequence: 1}, Node: "a"}}, {Header: Header{Dot: causal.Dot{Epoch: 7, Sequence: 2}, OperationCount: 1}}}
	commits[1].Body = AppendOperation(nil, &Operation{Table: 1, Key: []byte("k"), Writes: []Write{{Value: value.FromInteger(0)}}})
	commits[0].Seal(causal.Hash{}, HashBody(nil))
	commits[1].Seal(commits[0].Hash, HashBody(commits[1].Body))
	for n := range 3 {
		decoded, err := EncodeSegment(commits[:n]).Decode()
		require.NoError(t, err)
		require.Equal(t, commits[:n], decoded)
	}
}
