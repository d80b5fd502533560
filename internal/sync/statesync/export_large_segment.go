package statesync

import (
	"cmp"
	"errors"

	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/snapshot"
)

// A segment whose bodies the log stores in parts has a frame to itself. The exporter reads that frame in pieces: what precedes
// the bodies, and then each part.

// readSegmentPiece is readFrame for a position in sectionLargeSegment.
func (e *Exporter) readSegmentPiece(position exportPosition) (frameEncoder, exportPosition, error) {
	var piece []byte
	source, next := e.view.GetState().State, position
	err := commitlog.ScanEntries(source, position.logPosition, func(_ uint64, stored *commitlog.Entry) (err error) {
		if next.pieceIndex++; next.pieceIndex > stored.CountBodyParts() {
			next = exportPosition{section: sectionLog, logPosition: position.logPosition + 1}
		}
		if position.pieceIndex > 0 {
			piece, err = stored.ReadBodyPart(source, position.pieceIndex-1)
		} else {
			var bodyBytes int
			bodyBytes, err = stored.MeasureBodies(source)
			piece = snapshot.EncodeSegmentFramePrefix(stored.Segment.Headers, bodyBytes)
		}
		return cmp.Or(err, errStopScan)
	})
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return func() ([]byte, error) { return piece, nil }, next, err
}
