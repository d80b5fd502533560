package derive

import (
	"errors"

	"meshdb/internal/storage/kv"
)

// A fold writes a row to four spaces of its table. In each, the keys of consecutive rows ascend.
const (
	rowRun = iota
	archiveRun
	largeValueRun
	localDeletionRun
	storedRunCount
)

var storedRunKinds = [storedRunCount]byte{kv.KindRow, kv.KindArchive, kv.KindLargeValue, kv.KindLocalDeletion}

// rowReportBytes is the growth of a task's runs after which it calls RowUpdater.onRowGrowth.
const rowReportBytes = 256 << 10

func (f *RowUpdater) measureRuns() int {
	return len(f.runs[rowRun].Data) + len(f.runs[archiveRun].Data) + len(f.runs[largeValueRun].Data) + len(f.runs[localDeletionRun].Data)
}

func (f *RowUpdater) reportGrowth() error {
	if f.onRowGrowth == nil || f.measureRuns() < f.reportedBytes+rowReportBytes {
		return nil
	}
	err := f.onRowGrowth()
	f.reportedBytes = f.measureRuns()
	return err
}

// stepTables receives the runs of one step of a SteppedFold.
type stepTables struct {
	spilled      *kv.Spill
	writers      [storedRunCount]*kv.TableWriter // created on first use
	closedRanges []kv.StagedRange
}

// takeRuns empties the runs of updater.
func (t *stepTables) takeRuns(updater *RowUpdater) (err error) {
	for index, kind := range storedRunKinds {
		source := &updater.runs[index]
		if len(source.Entries) == 0 {
			continue
		}
		target := kv.Space{Kind: kind, ID: uint64(updater.Table.ID)}
		if writer := t.writers[index]; writer != nil && !writer.CanHold(target) {
			t.closedRanges, t.writers[index] = append(t.closedRanges, writer.Ranges...), nil
			if err := writer.Close(); err != nil {
				return err
			}
		}
		if t.writers[index] == nil {
			if t.writers[index], err = t.spilled.CreateTable(); err != nil {
				return err
			}
		}
		if err := t.writers[index].AddPart(kv.TablePart{Target: target, Source: source, Entries: source.Entries}); err != nil {
			return err
		}
		source.Reset()
	}
	return nil
}

func (t *stepTables) listRanges() []kv.StagedRange {
	ranges := t.closedRanges
	for _, writer := range t.writers {
		if writer != nil {
			ranges = append(ranges, writer.Ranges...)
		}
	}
	return ranges
}

func (t *stepTables) closeWriters() (err error) {
	for _, writer := range t.writers {
		if writer != nil {
			err = errors.Join(err, writer.Close())
		}
	}
	return err
}
