package commit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeInPartsYieldsTheBodyAndVerifiesItsHash(t *testing.T) {
	g := newGenerator(1, 1)
	expected := g.generateCommit(maxChunkOperationCount+1, g.generateClinicOperation, func(*Header) {})
	segment := EncodeSegment([]Commit{expected})
	require.True(t, segment.CanDecodeInParts())
	var parts [][]byte
	addPart := func(part *Commit) error {
		parts = append(parts, part.Body)
		return nil
	}
	decoded, err := segment.DecodeInParts(1, addPart)
	require.NoError(t, err)
	require.Len(t, parts, 2)
	require.Equal(t, expected.Body, append(parts[0], parts[1]...))
	require.Equal(t, expected.Hash, decoded[0].Hash)
	require.Equal(t, segment.Headers, EncodeHeaders(decoded))

	expected.Hash[0]++
	segment.Headers = EncodeHeaders([]Commit{expected})
	_, err = segment.DecodeInParts(2, addPart)
	require.ErrorIs(t, err, ErrInvalidSegment)
}
