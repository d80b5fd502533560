package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/snapshot"
)

var (
	exampleTip = Tip{causal.Dot{Epoch: 7, Sequence: 300}, 9}
	// ExampleMessages has one message of each type, in the order of messageTypes.
	ExampleMessages = []Message{
		&Hello{ProtocolVersion, []uint64{5}},
		&Close{"reason"},
		&Summary{1, []Tip{exampleTip}, []uint64{3}},
		&AncestryQuery{[]causal.Epoch{3, 4}},
		&Ancestry{[]causal.Dot{exampleTip.Dot}},
		&Comparison{[]causal.Dot{exampleTip.Dot}, 8},
		&Announcement{[]Tip{exampleTip}, []Advance{{0, 2, [1]byte{9}}}},
		&LogRequest{1, 1, []causal.Range{{Epoch: 1, First: 1, Last: 1}}, ResumePoint{4, 5}},
		&SnapshotRequest{2, []snapshot.Progress{{ID: snapshot.ID{1}, ChunkCount: 3}}, []snapshot.Part{{
			LastRow: snapshot.RowPosition{Table: 5, Key: []byte("key")}, Vector: causal.Vector{{Epoch: 3, Sequence: 4}}, LacksRowHistory: true,
			ParentTables: snapshot.TableOrder{7},
		}}, true, ResumePoint{}},
		&Cancel{1},
		&Data{1, 2, 10, 4, 9, 8, []byte("data")},
		&Pruned{1, []causal.Dot{{Epoch: 3, Sequence: 4}}},
		&Credit{1 << 40, 1 << 20, 8},
		&Ping{}, &Pong{}, &Finish{},
		&HolderQuery{exampleTip.Dot},
		&Holders{7, []Holder{{"clinic", 3}}},
		&ContactReports{[]ContactReport{{"clinic", "laptop", 1, 2, true, 3, 4, "v2", []causal.Dot{{Epoch: 5, Sequence: 6}}}}},
		&Offer{5, 100, 1, []causal.Range{{Epoch: 9, First: 1, Last: 1}}, []causal.Dot{{Epoch: 1, Sequence: 1}}},
		&Availability{[]SegmentBlocks{{5, 1}}},
		&BlockRequest{BlockID{5, 0}, true},
		&Block{BlockID{5, 0}, 8, []byte("block")},
		&Referral{"laptop:7470"},
		&PendingHistory{[]causal.Range{{Epoch: 3, First: 1, Last: 4}}},
		&AbbreviationRequest{1, 5, true},
		&RebuildRequest{Offer{7, 100_000, 3, []causal.Range{{Epoch: 9, First: 2, Last: 5}}, []causal.Dot{{Epoch: 9, Sequence: 1}}}},
		&RelayStatus{"its disk is full", true, 1_800_000_000_000},
		&ExpiredCommits{[]causal.Dot{exampleTip.Dot}},
		&ScopeBase{Scope: "east", Heads: []causal.Dot{exampleTip.Dot}, CommitCount: 3, Digest: causal.Hash{1}, Cursor: scope.Cursor{Run: 1, Sequence: 2}, HasSealedCopies: true},
		&ScopeStatus{[]causal.Dot{exampleTip.Dot}, "fault", true},
		&ScopeRequest{1, ScopeQuery{[]byte("query"), 2, 3}, []causal.Dot{exampleTip.Dot}, true, true, ResumePoint{4, 5}},
		&Call{1, "procedure", []byte("argument")},
		&CallResult{1, []byte("result"), "error"},
		&ValueQuery{ID: 1, Kind: QueryOffer, Keys: []valuestore.Key{{Length: 5}}, Proofs: [][]byte{{1}}, SearchID: 2},
		&ValueAnswer{ID: 1, States: []ValueState{{true, true, true, []string{"west"}, []string{"laptop"}}}},
		&ValueArrival{Key: valuestore.Key{Length: 5}, Suppliers: []string{"laptop"}},
		&ValueRequest{ID: 1, Offset: 2, Key: valuestore.Key{Length: 5}, RowKey: []byte{1}},
		&ValueResponse{ID: 1, Suppliers: []string{"laptop"}},
		&ValueData{ID: 1, Bytes: []byte{1}},
		&ValueCancel{ID: 1},
	}
)

func TestMessagesRoundTripAndRefuseOtherLengths(t *testing.T) {
	require.Len(t, ExampleMessages, len(messageTypes))
	for index, message := range ExampleMessages {
		encoded := AppendMessage(nil, message)
		require.Equal(t, byte(index), encoded[0])
		decoded, err := DecodeMessage(encoded)
		require.NoError(t, err)
		require.Equal(t, message, decoded)
		for length := range len(encoded) {
			_, err := DecodeMessage(encoded[:length])
			require.ErrorIs(t, err, ErrProtocol, "%T cut to %d bytes", message, length)
		}
		_, err = DecodeMessage(append(encoded, 0))
		require.ErrorIs(t, err, ErrProtocol)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range ExampleMessages {
		f.Add(AppendMessage(nil, message))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := DecodeMessage(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrProtocol)
			return
		}
		again, err := DecodeMessage(AppendMessage(nil, message))
		require.NoError(t, err)
		require.Equal(t, message, again)
	})
}
