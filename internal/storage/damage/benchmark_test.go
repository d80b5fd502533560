package damage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkRecordSync measures what the watermark adds to each fsync of the write-ahead log.
func BenchmarkRecordSync(b *testing.B) {
	directory := Directory{vfs.Default, b.TempDir()}
	tracker, err := NewTracker(directory)
	require.NoError(b, err)
	defer tracker.Close()
	path := directory.GetPath("000002.log")
	for b.Loop() {
		tracker.RecordSync(path, 1000, nil)
	}
}
