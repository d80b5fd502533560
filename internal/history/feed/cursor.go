package feed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/history"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
)

// A cursor is the position of the next change, in base64url:
//
//	cursor = version (1 byte), [grants digest (8 bytes)], ordinal, fingerprint (8 bytes), [2 * step + isSecond, key], checksum (4 bytes)
//
// The fingerprint covers the node's name and the commit sets around the position, so a copy of the store accepts the cursor exactly
// if it had the same state there. A cursor that has passed changes which its reader could not read has the second version, and Request.GrantsDigest.
const (
	cursorVersion, restrictedCursorVersion = 1, 2
	cursorChecksumBytes                    = 4
)

// PresentCursor stands for the cursor of the latest state.
const PresentCursor = "now"

// ErrCursorExpired reports a cursor from which this node cannot continue.
var ErrCursorExpired = errors.New("the cursor has expired; copy the tables again, in one transaction with SELECT mesh_change_cursor()")

// GetCursor returns the cursor after all changes of view.
func GetCursor(view *store.View) (string, error) {
	return issueCursor(view, position{Position: past.Position{Ordinal: view.GetOrdinal()}}, 0)
}

func computeFingerprint(view *store.View, position past.Position) (uint64, error) {
	log, hashed, last := view.NewArrivalReader(), []byte(view.Store.GetOptions().Node), position.Ordinal
	if position.Key != nil {
		last++
	}
	if max(position.Ordinal, last) > view.GetOrdinal() {
		return 0, errOtherHistory
	}
	for ordinal := position.Ordinal; ordinal <= last; ordinal++ {
		record, err := log.GetRecord(ordinal)
		if errors.Is(err, arrivallog.ErrNotRetained) {
			return 0, log.CheckRetained(ordinal)
		} else if err != nil {
			return 0, err
		}
		hashed = binary.BigEndian.AppendUint64(hashed, record.Digest)
	}
	return xxhash.Sum64(hashed), nil
}

var errOtherHistory = fmt.Errorf("%w: it is of another node, or this one was restored from an earlier copy", ErrCursorExpired)

var errOtherGrants = fmt.Errorf("%w: it has passed changes that the account could not read, and the account's SELECT privileges have changed since", ErrCursorExpired)

// issueCursor returns a cursor that needs grantsDigest, unless that is zero.
func issueCursor(view *store.View, next position, grantsDigest uint64) (string, error) {
	fingerprint, err := computeFingerprint(view, next.Position)
	encoded := []byte{cursorVersion}
	if grantsDigest != 0 {
		encoded = binary.BigEndian.AppendUint64([]byte{restrictedCursorVersion}, grantsDigest)
	}
	encoded = binary.BigEndian.AppendUint64(binary.AppendUvarint(encoded, next.Ordinal), fingerprint)
	if next.Key != nil {
		step := 2 * uint64(next.Step)
		if next.isSecond {
			step++
		}
		encoded = append(binary.AppendUvarint(encoded, step), next.Key...)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, uint32(xxhash.Sum64(encoded)))), cmp.Or(err, view.Store.RecordCursorUse())
}

func decodeCursor(view *store.View, cursor string) (next position, grantsDigest uint64, _ error) {
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	end := len(encoded) - cursorChecksumBytes
	if err != nil || end < 1 || encoded[0] != cursorVersion && encoded[0] != restrictedCursorVersion || binary.BigEndian.Uint32(encoded[end:]) != uint32(xxhash.Sum64(encoded[:end])) {
		return next, 0, history.NewError(history.ErrInvalidInput, "%.60q is not a cursor; use %s, or one that the feed or mesh_change_cursor() returned", cursor, PresentCursor)
	}
	reader := wire.NewReader(encoded[1:end])
	if encoded[0] == restrictedCursorVersion {
		grantsDigest = reader.ReadUint64()
	}
	next.Ordinal = reader.ReadUvarint()
	expected := reader.ReadUint64()
	if len(reader.Remaining()) > 0 {
		step := uint32(reader.ReadUvarint())
		next.Step, next.isSecond, next.Key = int(step/2), step%2 == 1, reader.Remaining()
	}
	fingerprint, err := computeFingerprint(view, next.Position)
	if err == nil && fingerprint != expected {
		err = errOtherHistory
	}
	return next, grantsDigest, err
}
