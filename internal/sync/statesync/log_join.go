package statesync

import (
	"bytes"
	"errors"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// logStepBytes bounds the decoded segments of one step, unless a single segment is larger.
const logStepBytes = 48 << 20

// logJoin adds a snapshot's retained commits to the log. Their effects come with the rows, so it verifies
// them and applies nothing.
type logJoin struct {
	ingestion *store.Ingestion
	chains    *store.ChainVerifier

	step      []commit.Segment
	stepBytes int
}

func (l *logJoin) addSegments(segments []commit.Segment) error {
	for _, segment := range segments {
		size, err := segment.DecodeSize()
		if err != nil {
			return markInvalidSnapshot(err)
		}
		if l.stepBytes+size.DecodedBytes > logStepBytes {
			if err := l.runStep(); err != nil {
				return err
			}
		}
		// The job keeps the headers until it installs, and must not keep the whole frame with them.
		segment.Headers = bytes.Clone(segment.Headers)
		l.step, l.stepBytes = append(l.step, segment), l.stepBytes+size.DecodedBytes
	}
	if l.stepBytes > logStepBytes {
		return l.runStep() // before the next frame is read, which can be as large
	}
	return nil
}

func (l *logJoin) runStep() error {
	segments := l.step
	l.step, l.stepBytes = nil, 0
	batches := make([]commit.Batch, len(segments))
	err := l.ingestion.GetPool().Run(len(segments), func(index int) error {
		commits, err := segments[index].VerifyCommits()
		batches[index] = commit.Batch{Commits: commits, Segment: &segments[index]}
		return markInvalidSnapshot(err)
	})
	if err != nil {
		return err
	}
	var logged []commit.Batch
	for _, batch := range batches {
		admitted, err := l.chains.VerifyBatch(batch)
		if errors.Is(err, commit.ErrHashMismatch) {
			return err
		} else if err != nil {
			return markInvalidSnapshot(err)
		}
		logged = append(logged, commitlog.SplitBatch(admitted)...)
	}
	return l.ingestion.AppendLog(logged)
}

func (l *logJoin) finish() error {
	if err := l.runStep(); err != nil {
		return err
	}
	return markInvalidSnapshot(l.chains.Finish())
}
