package snapshot

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/commit/entropy"
)

const (
	// maxManifestBytes bounds the epochs, the settings and the schema changes that the receiver lacks.
	maxManifestBytes = commit.MaxBodyBytes
	// flagHasParents is added to the deferral of a manifest with ParentTables.
	flagHasParents = 1 << 2
	// flagHasRuns is added to that of a manifest with Runs.
	flagHasRuns = 1 << 3
	// flagHasHashSuffixes is added if those have HashSuffixes.
	flagHasHashSuffixes = 1 << 4
)

// Manifest is the first frame of a snapshot. It describes the sender's commit set relative to the base,
// the commit set for which the snapshot was exported.
type Manifest struct {
	Clock causal.Clock
	Heads []causal.Dot
	// Epochs lists, in ascending order, the epochs with commits outside the base and those in the sender's
	// version vector, except those in Runs. The receiver has the records of their other ancestors.
	Epochs []Epoch
	// Runs lists epochs that are wholly outside the base and pruned, and that another epoch continues. All or none have HashSuffixes.
	Runs []causal.Run
	// Schema and Settings list only what commits outside the base wrote.
	Schema   []SchemaRecord
	Settings []Setting
	Deferral Deferral
	// ParentTables is equal in all parts of a transfer. The Parent of each of References is among them, and precedes its Child.
	ParentTables TableOrder
	References   []Reference
	// Previous, if not zero, is the part that this snapshot continues. That supplies the rows through PreviousLastRow.
	Previous        ID
	PreviousLastRow RowPosition
	// AssumedParts lists every part whose rows the sender omitted, through the row that it assumed. A continuation of
	// version 2 has no such list.
	AssumedParts []PartEnd
}

// Deferral says what a snapshot omits of the commits that its sender retains. The receiver requests them after the join.
type Deferral uint8

// Each deferral includes the previous one.
const (
	DeferNothing Deferral = iota
	DeferLog
	DeferRowHistory
)

// Epoch is the sender's record of an epoch. The snapshot holds its commits above both Base and Pruned.
type Epoch struct {
	causal.EpochRecord
	Base uint64 // the base holds commits 1 through Base, which is at most Last
}

// GetLoggedRange returns the commits of the epoch that the snapshot holds. It is empty if First > Last.
func (e *Epoch) GetLoggedRange() causal.Range {
	return causal.Range{Epoch: e.Epoch, First: max(e.Base, e.Pruned) + 1, Last: e.Last}
}

// SchemaRecord is the schema changes of one commit.
type SchemaRecord struct {
	Dot     causal.Dot
	Clock   causal.Clock
	Changes []byte // as in commit.Header.Schema
}

// Setting is the winning write of a replicated setting.
type Setting struct {
	Dot   causal.Dot
	Clock causal.Clock
	commit.Setting
}

// GetVector returns a vector of the sender's commit set.
func (m *Manifest) GetVector() causal.Vector {
	records := make(causal.Records, len(m.Epochs))
	for _, epoch := range m.Epochs {
		records[epoch.Epoch] = epoch.EpochRecord
	}
	return records.GetVector()
}

// IterateEpochs yields Epochs, and then the epochs of Runs.
func (m *Manifest) IterateEpochs() iter.Seq[causal.EpochRecord] {
	return func(yield func(causal.EpochRecord) bool) {
		for _, epoch := range m.Epochs {
			if !yield(epoch.EpochRecord) {
				return
			}
		}
		for _, run := range m.Runs {
			for len(run.Epochs) > 0 {
				record, rest := run.CutFirst()
				if run = rest; !yield(record) {
					return
				}
			}
		}
	}
}

// Encode returns the manifest's frame.
func (m *Manifest) Encode() []byte {
	encoded := causal.AppendDots(binary.AppendUvarint(nil, uint64(m.Clock)), m.Heads)
	encoded = binary.AppendUvarint(encoded, uint64(len(m.Epochs)))
	for _, epoch := range m.Epochs {
		encoded = causal.AppendDot(wire.AppendBytes(causal.AppendDot(encoded, epoch.GetTip()), epoch.Node), epoch.Continues)
		encoded = binary.AppendUvarint(binary.AppendUvarint(append(encoded, epoch.Hash[:]...), epoch.Pruned), epoch.Base)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(m.Schema)))
	for _, record := range m.Schema {
		encoded = wire.AppendBytes(binary.AppendUvarint(causal.AppendDot(encoded, record.Dot), uint64(record.Clock)), record.Changes)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(m.Settings)))
	for _, setting := range m.Settings {
		encoded = binary.AppendUvarint(causal.AppendDot(encoded, setting.Dot), uint64(setting.Clock))
		encoded = wire.AppendBytes(wire.AppendBytes(encoded, setting.Key), setting.Value)
	}
	codeIndex := len(encoded)
	if encoded = append(encoded, byte(m.Deferral)); len(m.ParentTables) > 0 {
		encoded[codeIndex] |= flagHasParents
		encoded = m.appendParents(encoded)
	}
	if len(m.Runs) > 0 {
		encoded[codeIndex] |= flagHasRuns
		if encoded = appendRuns(encoded, m.Runs); len(m.Runs[0].HashSuffixes) > 0 {
			encoded[codeIndex] |= flagHasHashSuffixes
			for _, run := range m.Runs {
				encoded = append(encoded, run.HashSuffixes...)
			}
		}
	}
	if m.Previous != (ID{}) {
		encoded = appendPartEnd(encoded, PartEnd{m.Previous, m.PreviousLastRow})
		for _, assumed := range m.AssumedParts {
			encoded = appendPartEnd(encoded, assumed)
		}
	}
	return entropy.AppendBlock(nil, encoded)
}

func appendPartEnd(encoded []byte, end PartEnd) []byte {
	return wire.AppendBytes(binary.BigEndian.AppendUint64(append(encoded, end.ID[:]...), uint64(end.LastRow.Table)), end.LastRow.Key)
}

// readPartEnd copies the key, so that the result does not keep the manifest's buffer in memory.
func readPartEnd(reader *wire.Reader) (end PartEnd) {
	copy(end.ID[:], reader.ReadFixed(len(end.ID)))
	if end.LastRow = (RowPosition{commit.TableID(reader.ReadUint64()), bytes.Clone(reader.ReadBytes())}); end.ID == (ID{}) {
		reader.Fail()
	}
	return end
}

// DecodeManifest is the inverse of Manifest.Encode. The result may alias frame.
func DecodeManifest(frame []byte) (*Manifest, error) {
	compressed := wire.NewReader(frame)
	reader := wire.NewReader(entropy.ReadBlock(&compressed, maxManifestBytes))
	m := &Manifest{Clock: readClock(&reader, causal.MaxClock), Heads: causal.ReadDots(&reader)}
	for count, previous := reader.ReadCount(), causal.Epoch(0); count > 0 && reader.Err() == nil; count-- {
		epoch := readEpoch(&reader)
		if epoch.Epoch <= previous {
			reader.Fail()
		}
		m.Epochs, previous = append(m.Epochs, epoch), epoch.Epoch
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		m.Schema = append(m.Schema, SchemaRecord{causal.ReadDot(&reader), readClock(&reader, m.Clock), reader.ReadBytes()})
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		m.Settings = append(m.Settings, Setting{
			causal.ReadDot(&reader), readClock(&reader, m.Clock), commit.Setting{Key: reader.ReadString(), Value: reader.ReadBytes()},
		})
	}
	if len(reader.Remaining()) > 0 { // version 1 ends here
		code := reader.ReadUint8()
		if m.Deferral = Deferral(code &^ (flagHasParents | flagHasRuns | flagHasHashSuffixes)); m.Deferral > DeferRowHistory {
			reader.Fail()
		} else if code&flagHasParents != 0 {
			m.readParents(&reader)
		}
		if code&flagHasRuns != 0 {
			m.Runs = readRuns(&reader, code&flagHasHashSuffixes != 0)
		}
	}
	if len(reader.Remaining()) > 0 && m.Deferral != DeferNothing {
		previous := readPartEnd(&reader)
		m.Previous, m.PreviousLastRow = previous.ID, previous.LastRow
		for len(reader.Remaining()) > 0 && reader.Err() == nil && len(m.AssumedParts) < MaxPartCount {
			m.AssumedParts = append(m.AssumedParts, readPartEnd(&reader))
		}
	}
	if compressed.Finish() != nil || reader.Finish() != nil {
		return nil, fmt.Errorf("manifest: %w", wire.ErrMalformed)
	}
	return m, nil
}

func (m *Manifest) appendParents(encoded []byte) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(len(m.ParentTables)))
	for _, table := range m.ParentTables {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(table))
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(m.References)))
	for _, reference := range m.References {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(reference.Child)), uint64(reference.Parent))
		encoded = binary.AppendUvarint(encoded, uint64(reference.Column))
	}
	return encoded
}

func (m *Manifest) readParents(reader *wire.Reader) {
	for range reader.ReadNumber(MaxParentTableCount) {
		m.ParentTables = append(m.ParentTables, commit.TableID(reader.ReadUint64()))
	}
	for range reader.ReadNumber(MaxReferenceCount) {
		reference := Reference{commit.TableID(reader.ReadUint64()), commit.TableID(reader.ReadUint64()), commit.ColumnID(reader.ReadUvarint())}
		if !slices.Contains(m.ParentTables, reference.Parent) || m.ParentTables.CompareTables(reference.Parent, reference.Child) >= 0 {
			reader.Fail()
		}
		m.References = append(m.References, reference)
	}
}

func readClock(reader *wire.Reader, limit causal.Clock) causal.Clock {
	clock := causal.Clock(reader.ReadUvarint())
	if clock > limit {
		reader.Fail()
	}
	return clock
}

func readEpoch(reader *wire.Reader) (epoch Epoch) {
	tip := causal.ReadDot(reader)
	epoch.Epoch, epoch.Last, epoch.Node, epoch.Continues = tip.Epoch, tip.Sequence, reader.ReadString(), causal.ReadDot(reader)
	copy(epoch.Hash[:], reader.ReadFixed(len(epoch.Hash)))
	epoch.Pruned, epoch.Base = reader.ReadUvarint(), reader.ReadUvarint()
	if !isValidRecord(epoch.EpochRecord) || max(epoch.Pruned, epoch.Base) > epoch.Last {
		reader.Fail()
	}
	return epoch
}

func isValidRecord(record causal.EpochRecord) bool {
	first := commit.Header{Dot: causal.Dot{Epoch: record.Epoch, Sequence: 1}, Node: record.Node, Continues: record.Continues}
	return first.Validate() == nil && record.Last > 0 && record.Last <= causal.MaxSequence
}
