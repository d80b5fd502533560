package commit

import (
	"encoding/hex"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
)

var updatesGolden = flag.Bool("update", false, "rewrite the latest segments in testdata")

// The hash of a commit is its identity on every node, so the canonical encoding can never change.
func TestCanonicalEncodingIsStable(t *testing.T) {
	version := VersionID{Dot: causal.Dot{Epoch: 0xaa, Sequence: 3}}
	operation := Operation{
		Table:      0x11,
		Key:        []byte{0x0a},
		Supersedes: []Reference{{2, version}, {3, version}, {3, VersionID{version.Dot, 1}}},
		Writes:     []Write{{Column: 2, Priority: Direct, Value: value.FromInteger(1)}, {Column: 3, Priority: Pending, Value: value.Null}},
	}
	body := AppendOperation(nil, &operation)
	require.Equal(t, "0000000000000011"+"010a"+"0000001c"+"03"+"0800000000000000aa03"+"0d"+"0e00000000000000aa0301"+"0a0102"+"0c00",
		hex.EncodeToString(body))
	for decoded, err := range ReadOperations(body) {
		require.NoError(t, err)
		require.Equal(t, operation, *decoded)
	}
	header := Header{
		Dot: causal.Dot{Epoch: 0xbb, Sequence: 1}, Node: "n", Parents: []causal.Dot{version.Dot}, Clock: 5, UnixMillis: -1,
		Kind: KindRevert, Author: "a", Message: "m", Settings: []Setting{{"k", []byte("v")}}, OperationCount: 1,
	}
	require.Equal(t, "00000000000000bb01"+"016e"+"000000000000000000"+"0100000000000000aa03"+"05"+"01"+"01"+"0161"+"016d"+"00"+"01016b0176"+"01",
		hex.EncodeToString(appendHeader(nil, &header)))
}

// The decoder's models, the key encoding and the collations' weights are all part of the format. The
// stored segment verifies its own hashes, so it fails to decode if any of them changes.
func TestStoredSegmentStillDecodes(t *testing.T) {
	const path = "testdata/version3.segment"
	if *updatesGolden {
		g := newGenerator(1, 3)
		commits := append(g.generateClinicCommits(400), g.generateEdgeCaseCommits(30)...)
		for _, collation := range getUUIDCollations() {
			commits = append(commits, g.generateCommit(2, func() *Operation {
				return &Operation{Key: collation.keyType.AppendKey(nil, g.generateUUID()), Writes: []Write{{Value: value.Null}}}
			}, nil))
		}
		require.NoError(t, os.WriteFile(path, append(wire.AppendBytes(nil, EncodeHeaders(commits)), EncodeBodies(commits)...), 0o644))
	}
	for _, path := range []string{"testdata/version1.segment", "testdata/version2.segment", path} {
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		reader := wire.NewReader(stored)
		segment := Segment{Headers: reader.ReadBytes(), Bodies: reader.Remaining()}
		require.Equal(t, []byte{chunkAsColumns}, listChunkForms(t, &segment))
		_, err = segment.Decode()
		require.NoError(t, err)
	}
}

// The file holds the dictionary, the headers, the bodies, and the UUIDs of the receiver's rows.
func TestAbbreviatedSegmentStillDecodes(t *testing.T) {
	const path = "testdata/version2.abbreviated"
	if *updatesGolden {
		segment, dictionary, rows := abbreviateCommits(t, newGenerator(1, 3).generateClinicCommits(400))
		stored := wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, dictionary), segment.Headers), segment.Bodies)
		for _, uuids := range rows {
			stored = append(stored, uuids[0][:]...)
		}
		require.NoError(t, os.WriteFile(path, stored, 0o644))
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	reader := wire.NewReader(stored)
	dictionary := reader.ReadBytes()
	segment := &Segment{Headers: reader.ReadBytes(), Bodies: reader.ReadBytes()}
	rows := recordingNamer{}
	for uuid := range slices.Chunk(reader.Remaining(), len(UUID{})) {
		_, err = rows.MeasureNames(1, []UUID{UUID(uuid)})
		require.NoError(t, err)
	}
	commits, err := expandSegment(segment, dictionary, rows.listCandidates)
	require.NoError(t, err)
	require.NotEmpty(t, commits)
}
