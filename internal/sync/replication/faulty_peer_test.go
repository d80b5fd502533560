package replication_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

// damagedReplica passes the segment that holds the commit with damagedSequence through damage.
type damagedReplica struct {
	*replicationtest.MemoryReplica
	damage func(commits []commit.Commit) (*commit.Segment, error)
}

const (
	// A faulty laptop has three segments of four commits.
	faultyCommitCount, faultyValueBytes = 12, 140_000
	validCommitCount, damagedSequence   = 4, 8
)

func (r damagedReplica) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) error {
	return r.MemoryReplica.ReadSegments(ranges, func(segment *commit.Segment) error {
		commits, err := segment.Decode()
		if err == nil && r.damage != nil && commits[len(commits)-1].Dot.Sequence == damagedSequence {
			segment, err = r.damage(commits)
		}
		if err != nil {
			return err
		}
		return visit(segment)
	})
}

func flipLastBit(data []byte) []byte {
	return append(bytes.Clone(data[:len(data)-1]), data[len(data)-1]^0x40)
}

// dropData makes the peer at end answer pings, and deliver no commits.
func dropData(end *replicationtest.End) {
	end.Rewrite = func(message replication.Message) replication.Message {
		if _, isData := message.(*replication.Data); isData {
			return &replication.Pong{}
		}
		return message
	}
}

func TestFaultyLaptopDelaysOnlyItself(t *testing.T) {
	for name, damage := range map[string]func([]commit.Commit) (*commit.Segment, error){
		"unreadable entry": func([]commit.Commit) (*commit.Segment, error) { return nil, errors.New("the log is corrupt") },
		"omitted commit":   func(commits []commit.Commit) (*commit.Segment, error) { return commit.EncodeSegment(commits[1:]), nil },
		"corrupt headers": func(commits []commit.Commit) (*commit.Segment, error) {
			return &commit.Segment{Headers: append(commit.EncodeHeaders(commits), 0), Bodies: commit.EncodeBodies(commits)}, nil
		},
		"corrupt bodies": func(commits []commit.Commit) (*commit.Segment, error) {
			return &commit.Segment{Headers: commit.EncodeHeaders(commits), Bodies: flipLastBit(commit.EncodeBodies(commits))}, nil
		},
		"unknown parent": func(commits []commit.Commit) (*commit.Segment, error) {
			last := &commits[len(commits)-1]
			last.Parents = []causal.Dot{{Epoch: 5, Sequence: 1}}
			last.Seal(last.PreviousHash, commit.HashBody(last.Body))
			return commit.EncodeSegment(commits), nil
		},
		"invalid operation": nil,
	} {
		t.Run(name, func(t *testing.T) {
			// Nodes 0 to 2 are servers, and the others are healthy laptops of node 0.
			const laptopCount, laptopCommitCount, liveCommitCount, applyDuration = 3, 8, 6, 200 * time.Millisecond
			f := newFleet(t, 1, 3+laptopCount)
			healthy := []*replicationtest.End{f.link(0, 1, sitePath), f.link(1, 2, sitePath), f.link(2, 0, sitePath)}
			f.Run(time.Second)
			replica := damagedReplica{replicationtest.NewMemoryReplica("faulty", f.Random), damage}
			for range faultyCommitCount {
				replica.Write(faultyValueBytes)
			}
			invalid, sharedFailureCount := replica.GetLog()[damagedSequence].Dot, 0
			for _, receiver := range f.nodes {
				receiver.OnDecode = func() { receiver.TaskDuration = applyDuration }
				receiver.OnApply = func(added []*commit.Commit) error {
					if !slices.ContainsFunc(added, func(offered *commit.Commit) bool { return offered.Dot == invalid }) {
						return nil
					}
					if len(added) > damagedSequence-validCommitCount {
						sharedFailureCount++
					}
					return derive.ErrInvalidCommit
				}
			}
			faulty := f.AddNode("faulty", replica)
			end := f.Connect(faulty, f.nodes[0].Node, localPath, false)
			for index := 3; index < len(f.nodes); index++ {
				f.write(index, laptopCommitCount, faultyValueBytes)
				healthy = append(healthy, f.link(index, 0, localPath))
			}
			f.Run(4 * time.Second)
			require.True(t, f.haveConverged())
			require.Len(t, f.nodes[0].GetLog(), 1+laptopCount*laptopCommitCount+validCommitCount)

			sharedFailureCount = 0
			for index := range liveCommitCount {
				require.True(t, f.RunUntil(time.Second, end.IsClosed))
				end = f.Connect(faulty, f.nodes[0].Node, localPath, false)
				f.write(index, 1, faultyValueBytes)
				f.requireConvergence(2 * time.Second)
			}
			require.Zero(t, sharedFailureCount)
			require.False(t, slices.ContainsFunc(healthy, (*replicationtest.End).IsClosed))
		})
	}
}

// The server's buffer for node 2 fills with commits that depend on one which node 1 fails to deliver.
func TestStalledLaptopTakesNoReservedCapacity(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	f.write(3, 1, 10)
	dropData(f.link(3, 0, localPath))
	f.write(1, 1, 10)
	f.sync(1, 2)
	f.write(2, 12, 8<<20)
	dropData(f.link(1, 0, localPath))
	f.Run(100 * time.Millisecond)
	f.link(2, 0, localPath)
	f.requireConvergence(10*time.Second, 0, 2)
}
