package commit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
)

// requireRoundTrip checks every decoding function against commits, and returns their segment.
func requireRoundTrip(t *testing.T, commits []Commit) *Segment {
	t.Helper()
	segment := EncodeSegment(commits)
	input := Segment{Headers: bytes.Clone(segment.Headers), Bodies: bytes.Clone(segment.Bodies)}
	decoded, err := input.Decode()
	require.NoError(t, err)
	headers, err := DecodeHeaders(input.Headers)
	require.NoError(t, err)
	clear(input.Headers) // no result may alias the input
	clear(input.Bodies)
	require.Len(t, decoded, len(commits))
	require.Len(t, headers, len(commits))

	var expectedSize Size
	var expectedRanges []causal.Range
	for index, expected := range commits {
		require.Equal(t, expected, decoded[index])
		require.Equal(t, expected.Header, headers[index])
		expectedSize.addCommit(&expected)
		rangeIndex := slices.IndexFunc(expectedRanges, func(r causal.Range) bool { return r.Epoch == expected.Dot.Epoch })
		if rangeIndex < 0 {
			rangeIndex = len(expectedRanges)
			expectedRanges = append(expectedRanges, causal.Range{Epoch: expected.Dot.Epoch, First: expected.Dot.Sequence})
		}
		expectedRanges[rangeIndex].Last = expected.Dot.Sequence
	}
	size, err := segment.DecodeSize()
	require.NoError(t, err)
	require.Equal(t, expectedSize, size)
	ranges, err := DecodeRanges(segment.Headers)
	require.NoError(t, err)
	require.Equal(t, expectedRanges, ranges)
	return segment
}

func listChunkForms(t *testing.T, segment *Segment) (forms []byte) {
	t.Helper()
	size, err := segment.DecodeSize()
	require.NoError(t, err)
	chunks, err := readChunks(segment.Bodies, size, chunkAsColumns)
	require.NoError(t, err)
	for _, chunk := range chunks {
		forms = append(forms, chunk.form)
	}
	return forms
}

func TestEdgeCasesRoundTrip(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g := newGenerator(seed, 1+int(seed%7))
			requireRoundTrip(t, g.generateEdgeCaseCommits(pickOne(g, 0, 1, 2, 8, 30, 300)))
		})
	}
}

func TestClinicTrafficRoundTripsCompactly(t *testing.T) {
	t.Parallel()
	for _, epochCount := range []int{1, 640} {
		segment := requireRoundTrip(t, newGenerator(1, epochCount).generateClinicCommits(SegmentOperationCount))
		require.Equal(t, []byte{chunkAsColumns}, listChunkForms(t, segment))
		require.Less(t, len(segment.Headers)+len(segment.Bodies), 26*SegmentOperationCount)
	}
}

func TestSingleCommitUsesRowForm(t *testing.T) {
	commits := newGenerator(1, 1).generateClinicCommits(20)[1:2]
	segment := requireRoundTrip(t, commits)
	require.Equal(t, []byte{chunkAsRows}, listChunkForms(t, segment))
	require.Less(t, len(segment.Headers)+len(segment.Bodies)-len(commits[0].Body), 110)
}

func TestLargeCommitIsSplitIntoChunks(t *testing.T) {
	t.Parallel()
	g := newGenerator(2, 2)
	commits := g.generateClinicCommits(10)
	commits = append(commits, g.generateCommit(2*maxChunkOperationCount, g.generateClinicOperation, nil))
	segment := requireRoundTrip(t, append(commits, g.generateClinicCommits(10)...))
	require.Equal(t, []byte{chunkAsColumns, chunkAsColumns, chunkAsColumns}, listChunkForms(t, segment))
}

func TestOperationAboveChunkLimitHasItsOwnChunk(t *testing.T) {
	t.Parallel()
	g := newGenerator(3, 1)
	commits := append(g.generateClinicCommits(500), g.generateCommit(1, func() *Operation {
		return &Operation{Writes: []Write{{Column: 2, Value: value.FromBytes(make([]byte, 2*maxChunkBytes))}}}
	}, nil))
	segment := requireRoundTrip(t, append(commits, g.generateClinicCommits(500)...))
	require.Equal(t, []byte{chunkAsColumns, chunkAsRows, chunkAsColumns}, listChunkForms(t, segment))
}

func TestChunkAboveModelLimitsUsesRowForm(t *testing.T) {
	t.Parallel()
	for name, generateOperation := range map[string]func(g *generator) *Operation{
		"columns": func(g *generator) *Operation {
			return &Operation{Table: TableID(g.Uint64()), Writes: []Write{{Column: 2, Value: value.Null}}}
		},
		"shapes": func(g *generator) *Operation {
			operation := &Operation{Writes: []Write{{Value: value.Null}}}
			for range 2 * maxShapeEntryCount / maxColumnCount {
				operation.Supersedes = append(operation.Supersedes, Reference{Column: ColumnID(g.IntN(30))})
			}
			return operation
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator(4, 1)
			c := g.generateCommit(maxColumnCount, func() *Operation { return generateOperation(g) }, nil)
			require.Equal(t, []byte{chunkAsRows}, listChunkForms(t, requireRoundTrip(t, []Commit{c})))
		})
	}
}

func TestBodiesDependOnlyOnOperations(t *testing.T) {
	commits := newGenerator(5, 3).generateClinicCommits(500)
	var unsealed []Commit
	for _, c := range commits {
		unsealed = append(unsealed, Commit{Header: Header{OperationCount: c.OperationCount}, Body: c.Body})
	}
	segment := Segment{Headers: EncodeHeaders(commits), Bodies: EncodeBodies(unsealed)}
	decoded, err := segment.Decode()
	require.NoError(t, err)
	require.Equal(t, commits, decoded)
}

func TestKeysThatEachWriterCountsUpTakeFewBits(t *testing.T) {
	const commitCount = 2000
	for _, rangeLength := range []int64{1 << 16, 1 << 40} {
		g, commits := newGenerator(1, 8), make([]Commit, commitCount)
		for index := range commits {
			commits[index] = g.generateCommit(1, func() *Operation {
				id := int64(g.previous.Dot.Epoch%4096)*rangeLength + int64(g.previous.Dot.Sequence)
				return &Operation{Table: TableID(index % 2), Key: value.AppendReversibleKey(nil, value.FromInteger(id)), Writes: []Write{{Value: value.Null}}}
			}, nil)
		}
		require.Less(t, len(requireRoundTrip(t, commits).Bodies), commitCount)
	}
}

func TestFlippedBitIsDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	for bit := range 8 {
		t.Run(fmt.Sprint("bit ", bit), func(t *testing.T) {
			t.Parallel()
			requireFlipsDetected(t, newGenerator(6, 2).generateEdgeCaseCommits(3), 1<<bit)
			requireFlipsDetected(t, newGenerator(6, 2).generateClinicCommits(minColumnOperationCount), 1<<bit)
		})
	}
}

// requireFlipsDetected applies mask to each byte of the segment in turn.
func requireFlipsDetected(t *testing.T, commits []Commit, mask byte) {
	segment := EncodeSegment(commits)
	for _, data := range [][]byte{segment.Headers, segment.Bodies} {
		for offset := range data {
			data[offset] ^= mask
			if decoded, err := segment.Decode(); err == nil {
				require.Equal(t, commits, decoded, "offset %d", offset)
			}
			data[offset] ^= mask
		}
	}
}

func TestTruncatedOrExtendedSegmentIsRefused(t *testing.T) {
	t.Parallel()
	segment := EncodeSegment(newGenerator(7, 2).generateClinicCommits(minColumnOperationCount))
	for _, part := range []*[]byte{&segment.Headers, &segment.Bodies} {
		original := *part
		for length := range len(original) + 2 {
			*part = append(bytes.Clone(original), 0)[:length]
			if _, err := segment.Decode(); length != len(original) {
				require.ErrorIs(t, err, ErrInvalidSegment, "length %d of %d", length, len(original))
			}
		}
		*part = original
	}
}

func TestUnknownVersionIsNamed(t *testing.T) {
	for _, segment := range []Segment{{Headers: []byte{9}, Bodies: EncodeBodies(nil)}, {Headers: EncodeHeaders(nil), Bodies: []byte{9}}} {
		_, err := segment.Decode()
		require.ErrorContains(t, err, "unknown format version 9")
	}
}

func TestInvalidCommitIsRefused(t *testing.T) {
	encodeWrite := func(write Write) []byte { return AppendOperation(nil, &Operation{Writes: []Write{write}}) }
	paddedKeyLength := slices.Insert(encodeWrite(Write{Value: value.Null}), 8, 0x80)
	for _, testCase := range []struct {
		message string
		corrupt func(c *Commit)
	}{
		{"range 0000000000000000-1", func(c *Commit) { c.Dot.Epoch = 0 }},
		{"range 0000000000000007-0", func(c *Commit) { c.Dot.Sequence = 0 }},
		{"is invalid", func(c *Commit) { c.Dot.Sequence = causal.MaxSequence + 1 }},
		{"node name", func(c *Commit) { c.Node = "" }},
		{"cannot continue", func(c *Commit) { c.Continues = c.Dot }},
		{"unknown kind 7", func(c *Commit) { c.Kind = KindCount }},
		{"the clock", func(c *Commit) { c.Clock = 1 << 62 }},
		{"not sorted", func(c *Commit) { c.Parents = []causal.Dot{{Epoch: 2, Sequence: 1}, {Epoch: 1, Sequence: 1}} }},
		{"not sorted", func(c *Commit) { c.Parents = []causal.Dot{{Epoch: 1, Sequence: 1}, {Epoch: 1, Sequence: 1}} }},
		{"cannot be its parent", func(c *Commit) { c.Parents = []causal.Dot{c.Dot} }},
		{"cannot be its parent", func(c *Commit) { c.Parents = []causal.Dot{{}} }},
		{"cannot fit", func(c *Commit) { c.OperationCount = 2 }},
		{"chunks hold 2 operations", func(c *Commit) { c.Body = bytes.Repeat(c.Body, 2) }},
		{"malformed", func(c *Commit) { c.Body = encodeWrite(Write{Priority: Direct + 1, Value: value.Null}) }},
		{"malformed", func(c *Commit) { c.Body = encodeWrite(Write{Value: value.Value{value.TagReference + 1}}) }},
		{"canonical", func(c *Commit) { c.Body = encodeWrite(Write{Value: value.Value{value.TagInteger, 0x80, 0}}) }},
		{"canonical", func(c *Commit) { c.Body = paddedKeyLength }},
		{"out of range", func(c *Commit) {
			reference := Reference{ID: VersionID{Dot: causal.Dot{Epoch: 1, Sequence: causal.MaxSequence + 1}}}
			c.Body = AppendOperation(nil, &Operation{Supersedes: []Reference{reference}, Writes: []Write{{Value: value.Null}}})
		}},
	} {
		t.Run(testCase.message, func(t *testing.T) {
			c := Commit{Header: Header{Dot: causal.Dot{Epoch: 7, Sequence: 1}, Node: "clinic", OperationCount: 1}}
			c.Body = encodeWrite(Write{Value: value.Null})
			require.NoError(t, c.Validate())
			testCase.corrupt(&c)
			c.Seal(causal.Hash{}, HashBody(c.Body))
			_, err := EncodeSegment([]Commit{c}).Decode()
			require.ErrorContains(t, err, testCase.message)
		})
	}
}

func TestBrokenChainIsRefused(t *testing.T) {
	commits := newGenerator(8, 1).generateClinicCommits(40)
	_, err := EncodeSegment(slices.Delete(slices.Clone(commits), 2, 3)).Decode()
	require.ErrorIs(t, err, ErrInvalidSegment)

	commits[2].Message = "changed after sealing"
	_, err = EncodeSegment(commits).Decode()
	require.ErrorContains(t, err, "hash chains do not match")
}

func TestImpossibleSizeIsRefusedBeforeAllocating(t *testing.T) {
	encodeChunkHeader := func(form byte, byteCount uint64) []byte {
		return append(binary.AppendUvarint([]byte{formatVersion, form, 1}, byteCount), 1, 0)
	}
	for _, testCase := range []struct {
		message string
		size    Size
		bodies  []byte
	}{
		{"commit count 1048577 is above the limit", Size{CommitCount: MaxSegmentCommitCount + 1}, nil},
		{"body length", Size{CommitCount: 1, BodyBytes: MaxSegmentBodyBytes + 1}, nil},
		{"header length", Size{CommitCount: 1, HeaderBytes: MaxSegmentHeaderBytes + 1}, nil},
		{"expected 1000000 commits", Size{CommitCount: 1_000_000}, nil},
		{"chunks hold 0 operations", Size{CommitCount: 1, OperationCount: 1, BodyBytes: MaxBodyBytes}, EncodeBodies(nil)},
		{"impossible", Size{CommitCount: 1, OperationCount: 1, BodyBytes: MaxBodyBytes}, encodeChunkHeader(chunkAsRows, MaxBodyBytes)},
		{"impossible", Size{CommitCount: 1, OperationCount: 1, BodyBytes: MaxBodyBytes}, encodeChunkHeader(chunkAsColumns, MaxBodyBytes)},
	} {
		declared := summary{size: testCase.size, ranges: []causal.Range{{Epoch: 1, First: 1, Last: 1}}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := (&Segment{Headers: declared.encode(), Bodies: testCase.bodies}).Decode()
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, testCase.message)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20))
	}
}

func TestValidateRefusesOversizedCommit(t *testing.T) {
	c := Commit{Header: Header{Dot: causal.Dot{Epoch: 1, Sequence: 2}, Schema: make([]byte, MaxHeaderBytes)}}
	require.NoError(t, c.Validate())
	c.Author = "a"
	require.ErrorContains(t, c.Validate(), "above the limit")
}

func TestWeightCountsOperationsOrBytes(t *testing.T) {
	require.Equal(t, 1, (&Commit{}).GetWeight())
	require.Equal(t, 5, (&Commit{Header: Header{OperationCount: 5}, Body: make([]byte, 100)}).GetWeight())
	large := Commit{Header: Header{OperationCount: 1, Message: strings.Repeat("m", 3*bytesPerWeight)}, Body: make([]byte, 4*bytesPerWeight)}
	require.Equal(t, 7, large.GetWeight())
}

func TestCollatedUUIDKeysCostNoMoreThanTheirUUIDs(t *testing.T) {
	for _, name := range uuidCollationNames {
		keyType, err := value.ParseType("varchar(40) collate " + name)
		require.NoError(t, err)
		g := newGenerator(9, 1)
		const rowCount = 1000
		c := g.generateCommit(rowCount, func() *Operation {
			uuid := g.generateUUID()
			spelling := value.FromBytes(append(value.FromInteger(0), uuid...))
			return &Operation{Key: keyType.AppendKey(nil, uuid), Writes: []Write{{Column: PresenceColumn, Priority: Direct, Value: spelling}}}
		}, nil)
		require.Less(t, len(requireRoundTrip(t, []Commit{c}).Bodies), 16*rowCount, name)

		c = g.generateCommit(rowCount, func() *Operation {
			key := keyType.AppendKey(nil, pickOne(g, g.generateUUID(), value.FromText(strings.Repeat("z", 36))))
			key = value.AppendReversibleKey(key, pickOne(g, g.generateUUID(), value.FromInteger(1)))
			return &Operation{Key: key, Writes: []Write{{Column: 2, Value: value.Null}}}
		}, nil)
		requireRoundTrip(t, []Commit{c})
	}
}
