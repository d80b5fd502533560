# internal/sync/replication/log_source.go
# This is a fault to tolerate. One in 50 segments that the node sends is well formed, but has a changed key.
s/^\tnext := newItem(EncodeSegment(segment)/segment = corruptSegment(segment); &/
s|^import ($|& "math/rand/v2"; "meshdb/internal/base/wire"|
$a\
func corruptSegment(segment *commit.Segment) *commit.Segment {\
	if rand.IntN(50) > 0 {\
		return segment\
	}\
	commits, err := segment.Decode()\
	if err != nil || commits[0].OperationCount == 0 {\
		return segment\
	}\
	commits[0].Body = slices.Clone(commits[0].Body)\
	_, key, _ := commit.ReadEnvelope(new(wire.NewReader(commits[0].Body)))\
	key[len(key)/2] ^= 1\
	println("trace: sending a corrupt segment")\
	return &commit.Segment{Headers: segment.Headers, Bodies: commit.EncodeBodies(commits)}\
}
