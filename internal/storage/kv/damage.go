package kv

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/oserror"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/disk"
)

func (o Options) getDirectory() damage.Directory {
	return damage.Directory{FileSystem: o.FileSystem, Path: o.Directory}
}

// IsDamage reports whether a read has failed because of a damaged table.
func IsDamage(err error) bool {
	return err != nil && (pebble.IsCorruptionError(err) || oserror.IsMediaError(err) || errors.Is(err, damage.ErrDamaged))
}

// IsResourceError reports whether an operation has failed for lack of file descriptors, memory or disk space, and so
// says nothing of the files.
func IsResourceError(err error) bool {
	return oserror.IsResourceError(err) || errors.Is(disk.MarkFull(err), disk.ErrFull)
}

// ExplainDamage replaces the error of a read of a damaged table, which names no remedy and can quote keys. It returns any other err as it is.
func ExplainDamage(err error) error {
	if !IsDamage(err) || errors.Is(err, damage.ErrDamaged) && !errors.Is(err, disk.ErrUnreadableTable) {
		return err
	}
	return fmt.Errorf("%w, and this request needs an unreadable part of it; retry, and if that fails, stop the node and run `meshdb repair`", damage.ErrDamaged)
}

// explainOpenError converts an error of pebble.Open that damage has caused, such as a missing table of an
// ingestion that is still in the write-ahead log.
func explainOpenError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return damage.Finding{File: ".", Problem: err.Error(), Effect: damage.EffectUnreadable}
	}
	return err
}

// checkOpenedFiles looks for the damage that needs Pebble's view of the manifest.
func (d *DB) checkOpenedFiles() error {
	if finding, isRolledBack := d.Damage.Find(damage.EffectRolledBack); isRolledBack {
		// An ingestion bypasses the write-ahead log, so it can outlive the writes that it builds on.
		if redo, _ := GetValue(d, redoKey); redo != nil {
			finding.Effect = damage.EffectUnreadable
			return finding
		}
	}
	tables, err := d.listTables()
	if err != nil {
		return err
	}
	var faults []damage.TableFault
	for _, table := range tables {
		if hasExpectedSize, err := d.Options.getDirectory().HasExpectedSize(table); err != nil {
			return err
		} else if !hasExpectedSize {
			faults = append(faults, damage.TableFault{File: damage.GetTableName(table)})
		}
	}
	if faults, err = d.dropObsoleteFaults(faults); err != nil {
		return err
	}
	for _, fault := range faults {
		d.reportReadFailure(fault.File)
	}
	return nil
}

func (d *DB) listTables() (tables []pebble.SSTableInfo, _ error) {
	pinned, release, err := d.pinTables()
	if err != nil {
		return nil, err
	}
	defer release()
	for _, table := range pinned {
		tables = append(tables, table.SSTableInfo)
	}
	return tables, nil
}

func (d *DB) reportReadFailure(path string) {
	finding := damage.Finding{File: d.Options.FileSystem.PathBase(path), Problem: "a read has failed", Effect: damage.EffectReadsFail}
	if slices.ContainsFunc(d.Damage.ListFindings(), func(known damage.Finding) bool {
		return known.File == finding.File && known.Effect == finding.Effect
	}) {
		return
	}
	defer concurrent.Signal(d.ReadFailed)
	// A read that began before a repair can fail after it. The next CheckTables decides.
	if _, isChecked := d.faultyFiles.Load(finding.File); isChecked {
		return
	}
	if err := d.Damage.Record(finding); err != nil {
		d.Options.Logger.Error("recording damage failed", "error", err)
	}
}

// handleBackgroundError slows down Pebble, which retries reading the properties of a damaged table without a delay.
func (d *DB) handleBackgroundError(err error) {
	const retryDelay = 20 * time.Millisecond
	if _, isKnown := d.Damage.Find(damage.EffectReadsFail); isKnown || errors.Is(err, fs.ErrNotExist) {
		concurrent.Signal(d.backgroundReadFailed)
		time.Sleep(retryDelay)
	} else {
		d.Options.Logger.Error("storage error", "error", err.Error())
	}
}

// CheckLogs verifies the write-ahead log. The memtables hold all that a damaged file held, so a flush repairs it.
func (d *DB) CheckLogs(ctx context.Context) error {
	names, err := d.Disk.Tracker.FindDamagedLogs()
	if len(names) == 0 {
		return err
	}
	if err = d.Disk.CheckSpace(disk.WriterCommit, 0); err == nil {
		err = d.flushMemTable(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w: %s does not hold what was written to it, and the flush that replaces it failed: %w", damage.ErrDamaged, names[0], err)
	}
	for _, name := range names {
		d.Disk.Tracker.RecordRemoval(d.Options.getDirectory().GetPath(name))
		err = cmp.Or(err, d.Damage.Resolve(name, "wrote its records to a table"))
	}
	return err
}

// CheckManifest verifies the manifest and its mirror, and restores one from the other.
func (d *DB) CheckManifest() error {
	names, err := d.Disk.Tracker.RestoreManifests()
	if finding, isDamaged := errors.AsType[damage.Finding](err); isDamaged {
		err = errors.Join(err, d.Damage.Record(finding))
	}
	for _, name := range names {
		err = errors.Join(err, d.Damage.Resolve(name, "restored it from the other copy of the manifest"))
	}
	return err
}

// CheckTables verifies the checksums of all tables, records their damage, and corrects flipped bits. It returns
// the faults that RemoveFaults can cure.
func (d *DB) CheckTables(ctx context.Context) (removable []damage.TableFault, err error) {
	findings, hasUnreadableRows := map[string]damage.Finding{}, false
	for _, known := range d.Damage.ListFindings() {
		if known.Effect == damage.EffectReadsFail {
			findings[known.File] = damage.Finding{File: known.File, Problem: "a read had failed, and the file is intact now", Effect: damage.EffectUnverified}
		}
	}
	faults, err := d.findFaults(ctx)
	if err != nil {
		return nil, err
	}
	for _, fault := range faults {
		d.faultyFiles.Store(fault.File, true)
		finding := damage.Finding{File: fault.File, Problem: fault.Problem, Effect: damage.EffectReadsFail}
		switch {
		case fault.Correction != nil && fault.Correction.IsDerived:
			if err := d.Options.getDirectory().CorrectTable(fault); err != nil {
				return nil, err
			}
			delete(findings, fault.File)
			err = cmp.Or(err, d.Damage.Resolve(fault.File, "rebuilt a Bloom filter"))
			continue
		case !IsDerived(fault.Keys) && fault.Correction != nil:
			finding.Problem, finding.Effect = fmt.Sprintf("a flipped bit at offset %d was corrected", fault.Correction.Offset), damage.EffectUnverified
			if err := d.Options.getDirectory().CorrectTable(fault); err != nil {
				return nil, err
			}
		case getRangeGroup(fault.Keys) != groupPrimary:
			removable = append(removable, fault)
		default:
			hasUnreadableRows = true
		}
		if findings[fault.File].Effect != damage.EffectReadsFail {
			findings[fault.File] = finding
		}
	}
	for _, finding := range findings {
		err = cmp.Or(err, d.Damage.Record(finding))
	}
	return slices.DeleteFunc(removable, func(fault damage.TableFault) bool {
		return hasUnreadableRows && IsDerived(fault.Keys)
	}), err
}

func (d *DB) findFaults(ctx context.Context) ([]damage.TableFault, error) {
	const concurrentTableCount = 4
	tables, err := d.listTables()
	if err != nil {
		return nil, err
	}
	faults := make([][]damage.TableFault, len(tables))
	err = concurrent.RunOnWorkers(ctx, concurrentTableCount, len(tables), func(index int) (err error) {
		faults[index], err = d.Options.getDirectory().CheckTable(tables[index], d.writerOptions.FilterPolicy)
		return err
	})
	current, listErr := d.dropObsoleteFaults(slices.Concat(faults...))
	return current, cmp.Or(err, listErr)
}

// dropObsoleteFaults removes the faults of tables that a compaction has deleted since they were listed.
func (d *DB) dropObsoleteFaults(faults []damage.TableFault) ([]damage.TableFault, error) {
	remaining, err := d.listTables()
	return slices.DeleteFunc(faults, func(fault damage.TableFault) bool {
		return !slices.ContainsFunc(remaining, func(table pebble.SSTableInfo) bool { return damage.GetTableName(table) == fault.File })
	}), err
}

// ScanDamaged calls visit for every intact entry in the files of a closed database, current or not, in no
// particular order. The value of a deletion is nil. The arguments are valid during the call.
func ScanDamaged(ctx context.Context, directory damage.Directory, visit func(target Space, key, value []byte)) error {
	return ScanCorrected(ctx, directory, func(target Space, key []byte, entry damage.Entry) {
		if !entry.IsUnconfirmed {
			visit(target, key, entry.Value)
		}
	})
}

// ScanCorrected is ScanDamaged, but also visits the entries with IsUnconfirmed, which visit must verify.
func ScanCorrected(ctx context.Context, directory damage.Directory, visit func(target Space, key []byte, entry damage.Entry)) error {
	var visitEntry func(damage.Entry)
	visitEntry = func(entry damage.Entry) {
		if len(entry.Key) < SpacePrefixLength {
			return
		}
		target, key := Space{entry.Key[0], binary.BigEndian.Uint64(entry.Key[1:])}, entry.Key[SpacePrefixLength:]
		switch {
		case entry.Kind == pebble.InternalKeyKindDelete:
			entry.Value = nil
			visit(target, key, entry)
		case entry.HasValue() && target == redoSpace:
			damage.ScanBatch(entry.Value, entry.IsUnconfirmed, visitEntry)
		case entry.HasValue() && len(entry.Value) > 0:
			visit(target, key, entry)
		}
	}
	return directory.ScanEntries(ctx, visitEntry)
}
