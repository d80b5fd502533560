package damage

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"meshdb/internal/model/causal"
)

// ScanEntries calls visit for every intact entry of the tables, and every intact or correctable one of the write-ahead
// log, preserved files included, in no particular order. It needs no manifest, and modifies nothing.
func (d Directory) ScanEntries(ctx context.Context, visit func(Entry)) error {
	for _, directory := range []Directory{d, d.getPreserved()} {
		names, err := directory.listFiles()
		if err != nil {
			return err
		}
		for _, name := range names {
			visitNamed := func(entry Entry) {
				entry.FileName = name
				visit(entry)
			}
			if err := directory.scanFile(name, visitNamed); err != nil {
				return err
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d Directory) scanFile(name string, visit func(Entry)) error {
	if !isDataFile(name) {
		return nil
	}
	content, err := d.readFile(name)
	if IsTable(name) {
		tableFile(content).scanEntries(visit)
	} else if id, isNamed := parseFileID(name); isNamed {
		recordFile{id, content}.scanEntries(visit)
	}
	return err
}

func (f recordFile) scanEntries(visit func(Entry)) {
	intact := map[string]bool{}
	for _, batch := range f.listRecords() {
		intact[string(batch)] = true
		ScanBatch(batch, false, visit)
	}
	if candidate, hasCandidate := f.proposeCorrection(); hasCandidate {
		for _, batch := range candidate.listRecords() {
			if !intact[string(batch)] {
				ScanBatch(batch, true, visit)
			}
		}
	}
}

// scanEntries tries no unconfirmed correction: Pebble's block decoder corrupts memory on malformed input.
func (t tableFile) scanEntries(visit func(Entry)) {
	layout, err := t.readLayout()
	if err != nil {
		layout.data = t.findLeadingBlocks()
	}
	for _, region := range layout.data {
		for _, entry := range t.decodeBlock(region) {
			visit(entry)
		}
	}
}

// ScanBatch calls visit for each entry of an encoded Pebble batch.
func ScanBatch(batch []byte, isUnconfirmed bool, visit func(Entry)) {
	header, _ := batchrepr.ReadHeader(batch)
	for reader := batchrepr.Read(batch); ; {
		kind, key, value, isValid, _ := reader.Next()
		if !isValid {
			return
		}
		visit(Entry{Key: key, Value: value, Kind: kind, SequenceNumber: uint64(header.SeqNum), IsUnconfirmed: isUnconfirmed})
	}
}

// ReadLastCommit returns the last commit that the directory's node has written, and the number of commits that it has
// held, unless the watermark is lost.
func (d Directory) ReadLastCommit() (_ causal.Dot, commitCount uint64, isKnown bool, _ error) {
	stored, err := d.readWatermark()
	// A start that fails after the loss writes one with neither.
	return stored.lastCommit, stored.commitCount, !stored.lastCommit.IsZero() || stored.commitCount > 0, err
}

// FindFilesBefore returns the directory that has the files as they were before rollback, a finding of d or of its clone.
func (d Directory) FindFilesBefore(rollback Finding) (Directory, error) {
	recorded, err := d.ReadFindings()
	if slices.ContainsFunc(recorded, func(finding Finding) bool { return finding.File == rollback.File }) {
		return d.getPreserved(), err
	}
	return d, err
}

// MayHaveDiscarded reports whether fileName is the log that f rolled back, or a later log or table.
func (f Finding) MayHaveDiscarded(fileName string) bool {
	damaged, isNamed := parseFileID(f.File)
	number := parseFileNumber(fileName)
	return isNamed && number > 0 && number >= damaged.getNumber()
}
