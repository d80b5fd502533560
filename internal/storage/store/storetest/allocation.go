package storetest

import (
	"math/rand/v2"
	"runtime"
	"strings"
)

// LargeCommitBytes is the size of the commit of WriteLargeCommit, for which commit.Segment.IsLargeCommit is true.
const LargeCommitBytes = 36 << 20

// WriteLargeCommit creates the table scans, and commits LargeCommitBytes that do not compress.
func (n *Node) WriteLargeCommit() {
	n.t.Helper()
	const valueBytes = 1 << 20
	n.ChangeSchema("CREATE TABLE scans (id INT PRIMARY KEY, content LONGBLOB)")
	random := rand.NewChaCha8([32]byte{})
	n.Write(func(writer *Writer) {
		for id := range LargeCommitBytes / valueBytes {
			content := make([]byte, valueBytes)
			_, _ = random.Read(content)
			writer.Insert("scans", id, content)
		}
	})
}

// CountLargeCommitCopies returns how many buffers of nearly LargeCommitBytes or more are allocated during run. The test
// must not be parallel.
func CountLargeCommitCopies(run func()) int64 {
	before := countLargeAllocations()
	run()
	return countLargeAllocations() - before
}

// countLargeAllocations reads the memory profile, whose sampling misses no allocation of that size.
func countLargeAllocations() (count int64) {
	runtime.GC()
	runtime.GC() // the profile can be two collections old
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, true)
	for _, record := range records[:recordCount] {
		if record.AllocObjects > 0 && record.AllocBytes/record.AllocObjects >= LargeCommitBytes*3/4 && !isInFileSystem(record.Stack()) {
			count += record.AllocObjects
		}
	}
	return count
}

// isInFileSystem reports whether stack allocates the content of a file in memory.
func isInFileSystem(stack []uintptr) bool {
	frames := runtime.CallersFrames(stack)
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); strings.Contains(frame.Function, "/vfs.") {
			return true
		}
	}
	return false
}
