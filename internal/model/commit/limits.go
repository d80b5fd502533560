package commit

// The limits of a segment. Decoding refuses a segment above them before it allocates, so a writer must
// refuse a commit that Commit.Validate rejects, and close segments by Commit.GetWeight.
const (
	// MaxBodyBytes bounds one commit's Body: 1,000,000 rows of 1 KiB.
	MaxBodyBytes = 1 << 30
	// MaxHeaderBytes bounds the variable-length fields of one header. A schema of thousands of tables fits.
	MaxHeaderBytes = 64 << 20

	// MaxSegmentBodyBytes and MaxSegmentHeaderBytes leave room for a largest commit after others.
	MaxSegmentBodyBytes   = MaxBodyBytes + segmentMarginBytes
	MaxSegmentHeaderBytes = MaxHeaderBytes + segmentMarginBytes
	// MaxSegmentCommitCount bounds the decoded commits, which can compress to nothing, at about 256 MiB.
	MaxSegmentCommitCount = 1 << 20

	// bytesPerWeight closes a segment of wide rows at 8 to 16 MiB; see Commit.GetWeight.
	bytesPerWeight = 512
	// segmentMarginBytes is four such segments, so a writer may also join segments that are not full.
	segmentMarginBytes = 4 * SegmentOperationCount * 2 * bytesPerWeight

	// minOperationBytes is the length of an operation with an empty key and one NULL write.
	minOperationBytes = 16

	// maxChunkOperationCount keeps a typical segment in one chunk, whose dictionaries then span all of
	// it, and still gives a commit of 100,000 rows to four cores.
	maxChunkOperationCount = 2 * SegmentOperationCount
	// maxChunkBytes bounds a chunk of more than one operation, and so the working memory of each core.
	maxChunkBytes = 4 << 20
	// maxShapeEntryCount bounds the references and writes of a chunk's distinct shapes, and
	// maxColumnCount its distinct columns. A chunk above either uses the row form.
	maxShapeEntryCount = 1 << 18
	maxColumnCount     = 1 << 13
)
