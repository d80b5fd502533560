package store

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/wire"
)

// settingVersion is the winning write of a replicated setting. A deletion stays stored, with an empty
// value, so that an older write cannot replace it.
type settingVersion struct {
	clock causal.Clock
	dot   causal.Dot
	value []byte
}

func (v settingVersion) isOlderThan(other settingVersion) bool {
	return cmp.Or(cmp.Compare(v.clock, other.clock), v.dot.Compare(other.dot)) < 0
}

func (v settingVersion) encode() []byte {
	return append(causal.AppendDot(encodeNumbers(uint64(v.clock)), v.dot), v.value...)
}

// decodeSetting decodes a stored setting. Empty input is the zero version.
func decodeSetting(encoded []byte) settingVersion {
	decoder := wire.NewReader(encoded)
	return settingVersion{causal.Clock(decoder.ReadUint64()), causal.ReadDot(&decoder), decoder.Remaining()}
}

// writeSetting writes version unless current holds a newer one.
func writeSetting(batch *pebble.Batch, current state, key string, version settingVersion) error {
	stored, err := current.get(settingSpace, []byte(key))
	if err != nil || !decodeSetting(stored).isOlderThan(version) {
		return err
	}
	return batch.Set(settingSpace.getKey([]byte(key)), version.encode(), nil)
}

// ListSettings returns the replicated settings whose keys start with prefix.
func (v *View) ListSettings(prefix string) (map[string][]byte, error) {
	settings := map[string][]byte{}
	return settings, v.state.scanPrefix(settingSpace, []byte(prefix), func(key, stored []byte) error {
		if value := decodeSetting(stored).value; len(value) > 0 {
			settings[string(key)] = bytes.Clone(value)
		}
		return nil
	})
}

// ListSettingCommits returns, for each replicated setting whose key starts with prefix, the commit that
// wrote its value.
func (v *View) ListSettingCommits(prefix string) (map[string]causal.Dot, error) {
	dots := map[string]causal.Dot{}
	return dots, v.state.scanPrefix(settingSpace, []byte(prefix), func(key, stored []byte) error {
		if version := decodeSetting(stored); len(version.value) > 0 {
			dots[string(key)] = version.dot
		}
		return nil
	})
}

// GetSettingsGeneration returns a number that changes, within one process, whenever a setting may have
// changed. It lets a reader cache what it derives from settings.
func (v *View) GetSettingsGeneration() uint64 { return v.summary.settingsGeneration }

// SetLocal stores a value that belongs to this disk and does not replicate. A nil value deletes the key.
// Unless isDurable is set, a power loss can undo the write.
func (s *Store) SetLocal(key string, value []byte, isDurable bool) error {
	if err := s.disk.checkSpace(writerMaintenance, len(value)); err != nil {
		return err
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := writeOrDelete(batch, localSpace.getKey([]byte(key)), value); err != nil {
		return err
	}
	return batch.Commit(&pebble.WriteOptions{Sync: isDurable})
}

// GetLocal returns a value stored by SetLocal, or nil.
func (s *Store) GetLocal(key string) ([]byte, error) {
	return getValue(s.database, localSpace.getKey([]byte(key)))
}

// ListLocal returns the values stored by SetLocal whose keys start with prefix.
func (s *Store) ListLocal(prefix string) (map[string][]byte, error) {
	values := map[string][]byte{}
	return values, state{snapshot: s.database}.scanPrefix(localSpace, []byte(prefix), func(key, value []byte) error {
		values[string(key)] = bytes.Clone(value)
		return nil
	})
}
