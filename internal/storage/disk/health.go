package disk

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/oserror"
	"meshdb/internal/storage/damage"
)

const (
	// stallThreshold is Pebble's default.
	stallThreshold = 5 * time.Second
	// stallReportLifetime outlasts the 2 seconds between Pebble's reports of one operation.
	stallReportLifetime = 3 * time.Second
)

// ForwardStalls makes the later stalls of g count as those of recipient, which guards another directory of the same node.
func (g *Guard) ForwardStalls(recipient *Guard) { g.stallRecipient.Store(recipient) }

func (g *Guard) recordStall(info vfs.DiskSlowInfo) {
	if recipient := g.stallRecipient.Load(); recipient != nil {
		recipient.recordStall(info)
		return
	}
	wasStalled := g.IsStalled()
	g.lastStallReport.Store(new(time.Now()))
	if !wasStalled {
		g.options.Logger.Error("the disk has stalled", "operation", info.OpType.String(), "path", info.Path, "duration", info.Duration)
	}
}

// IsStalled reports whether a write or an fsync has been running for more than stallThreshold.
func (g *Guard) IsStalled() bool {
	reported := g.lastStallReport.Load()
	return reported != nil && time.Since(*reported) < stallReportLifetime
}

// tableFile reports the unreadable sectors of a sorted table, which Pebble does not count as corruption.
type tableFile struct {
	vfs.File
	guard *Guard
	name  string
}

// ErrUnreadableTable is the damage that ReadAt finds in a table.
var ErrUnreadableTable = fmt.Errorf("%w: a table is unreadable", damage.ErrDamaged)

// minCheckedBlockBytes is the size from which ReadAt verifies a block itself. Before it reports a wrong checksum, Pebble searches for a
// flipped bit, which takes about 16 seconds for each MiB. Each of its reads of that size from a local table is one block.
const minCheckedBlockBytes = 4 << 10

// ReadAt implements vfs.File.
func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	// Pebble reads only what the table had, and its callers would take io.EOF for the end of the rows.
	if errors.Is(err, io.EOF) && count < len(buffer) {
		err = fmt.Errorf("%w: it is truncated", ErrUnreadableTable)
	} else if count == len(buffer) && count >= minCheckedBlockBytes && !damage.IsBlockIntact(buffer) {
		err = fmt.Errorf("%w: the block at offset %d has a wrong checksum", ErrUnreadableTable, offset)
	}
	if (errors.Is(err, damage.ErrDamaged) || err != nil && oserror.IsMediaError(err)) && f.isOfDatabase() {
		f.guard.options.ReportMediaError(f.name)
	}
	return count, err
}

// isOfDatabase is false for a staged table, which is in a subdirectory. The job that cannot read it fails and removes it.
func (f tableFile) isOfDatabase() bool {
	return f.guard.PathJoin(f.guard.options.Directory.Path, f.guard.PathBase(f.name)) == f.guard.PathJoin(f.name)
}
