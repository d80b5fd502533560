package commit

import (
	"errors"
)

// This file has the terms in which a store and the sync protocol describe an Apply: one merge of batches.

// LargeApplyBytes is the decoded size of batches from which a merge runs in steps, and accepts more batches.
const LargeApplyBytes = 32 << 20

// ErrHashMismatch reports two different commits under one ID. Nothing was applied.
var ErrHashMismatch = errors.New("hash chain mismatch")

// SegmentError names the segment that made an Apply fail.
type SegmentError struct {
	Segment *Segment
	Err     error
}

func (e *SegmentError) Error() string { return e.Err.Error() }

func (e *SegmentError) Unwrap() error { return e.Err }

// ApplyResult counts the commits given to Apply.
type ApplyResult struct {
	AppliedCount   int
	DuplicateCount int
}
