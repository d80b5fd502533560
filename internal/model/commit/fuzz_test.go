package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit/entropy"
)

// maxFuzzBytes keeps a fuzz iteration from spending its time on a valid but very large size.
const maxFuzzBytes = 1 << 20

func generateFuzzSeeds() (seeds [][]Commit) {
	for _, count := range []int{1, 4, 30} {
		seeds = append(seeds, newGenerator(1, 2).generateEdgeCaseCommits(count), newGenerator(1, 2).generateClinicCommits(6*count))
	}
	return seeds
}

func concatenateBodies(commits []Commit) (body []byte, operationCount int) {
	for _, c := range commits {
		body, operationCount = append(body, c.Body...), operationCount+c.OperationCount
	}
	return body, operationCount
}

func FuzzDecode(f *testing.F) {
	for _, commits := range generateFuzzSeeds() {
		f.Add(EncodeHeaders(commits), EncodeBodies(commits))
	}
	f.Fuzz(func(t *testing.T, headers, bodies []byte) {
		segment := Segment{Headers: headers, Bodies: bodies}
		if size, _ := segment.DecodeSize(); size.DecodedBytes > maxFuzzBytes {
			return
		}
		if commits, err := segment.Decode(); err == nil {
			requireRoundTrip(t, commits)
		}
	})
}

// FuzzDecodeHeaders reaches the headers that the hash check hides from FuzzDecode.
func FuzzDecodeHeaders(f *testing.F) {
	for _, commits := range generateFuzzSeeds() {
		f.Add(EncodeHeaders(commits))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if size, _ := (&Segment{Headers: encoded}).DecodeSize(); size.DecodedBytes > maxFuzzBytes {
			return
		}
		headers, _ := DecodeHeaders(encoded)
		for _, header := range headers {
			require.NoError(t, header.Validate())
		}
	})
}

// FuzzDecodeColumns checks that the column form yields only operations that the row form accepts.
func FuzzDecodeColumns(f *testing.F) {
	for _, commits := range generateFuzzSeeds() {
		body, operationCount := concatenateBodies(commits)
		payload, _ := appendColumns(nil, &bodyChunk{parts: [][]byte{body}}, &emptyDictionary, nil)
		f.Add(payload, uint16(operationCount), uint16(len(body)))
	}
	f.Fuzz(func(t *testing.T, payload []byte, operationCount, byteCount uint16) {
		body := make([]byte, byteCount)
		if decodeColumns(body, newChunk(payload, int(operationCount))) == nil {
			require.NoError(t, decodeRows(make([]byte, byteCount), newChunk(entropy.AppendBlock(nil, body), int(operationCount))))
		}
	})
}

// FuzzColumnsRoundTrip checks that the column form holds every body that the row form accepts.
func FuzzColumnsRoundTrip(f *testing.F) {
	for _, commits := range generateFuzzSeeds() {
		body, operationCount := concatenateBodies(commits)
		f.Add(body, uint16(operationCount))
	}
	f.Fuzz(func(t *testing.T, body []byte, operationCount uint16) {
		payload, hasColumns := appendColumns(nil, &bodyChunk{parts: [][]byte{body}}, &emptyDictionary, nil)
		decoded := make([]byte, len(body))
		if hasColumns && decodeRows(decoded, newChunk(entropy.AppendBlock(nil, body), int(operationCount))) == nil {
			clear(decoded)
			require.NoError(t, decodeColumns(decoded, newChunk(payload, int(operationCount))))
			require.Equal(t, string(body), string(decoded))
		}
	})
}

func newChunk(payload []byte, operationCount int) *encodedChunk {
	return &encodedChunk{payload: payload, operationCount: operationCount, dictionary: &emptyDictionary}
}
