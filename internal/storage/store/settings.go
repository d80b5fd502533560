package store

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
)

// SettingVersion is the winning write of a replicated setting. A deletion stays stored, with an empty
// value, so that an older write cannot replace it.
type SettingVersion struct {
	Clock causal.Clock
	Dot   causal.Dot
	Value []byte
}

func (v SettingVersion) isOlderThan(other SettingVersion) bool {
	return cmp.Or(cmp.Compare(v.Clock, other.Clock), v.Dot.Compare(other.Dot)) < 0
}

func (v SettingVersion) encode() []byte {
	return append(causal.AppendDot(kv.EncodeNumbers(uint64(v.Clock)), v.Dot), v.Value...)
}

// DecodeSetting decodes a stored setting. Empty input is the zero version.
func DecodeSetting(encoded []byte) SettingVersion {
	decoder := wire.NewReader(encoded)
	return SettingVersion{causal.Clock(decoder.ReadUint64()), causal.ReadDot(&decoder), decoder.Remaining()}
}

// writeSetting writes version unless current holds a newer one.
func writeSetting(batch *pebble.Batch, current derive.State, key string, version SettingVersion) error {
	stored, err := current.Get(kv.SettingSpace, []byte(key))
	if err != nil || !DecodeSetting(stored).isOlderThan(version) {
		return err
	}
	return batch.Set(kv.SettingSpace.GetKey([]byte(key)), version.encode(), nil)
}

// ScanSettings visits the replicated settings whose keys start with prefix, deleted ones included.
func (v *View) ScanSettings(prefix string, visit func(key string, version SettingVersion)) error {
	return v.state.ScanPrefix(kv.SettingSpace, []byte(prefix), func(key, stored []byte) error {
		visit(string(key), DecodeSetting(bytes.Clone(stored)))
		return nil
	})
}

// ListSettings returns the replicated settings whose keys start with prefix.
func (v *View) ListSettings(prefix string) (map[string][]byte, error) {
	settings := map[string][]byte{}
	return settings, v.ScanSettings(prefix, func(key string, version SettingVersion) {
		if len(version.Value) > 0 {
			settings[key] = version.Value
		}
	})
}

// ListSettingCommits returns, for each replicated setting whose key starts with prefix, the commit that
// wrote its value.
func (v *View) ListSettingCommits(prefix string) (map[string]causal.Dot, error) {
	dots := map[string]causal.Dot{}
	return dots, v.ScanSettings(prefix, func(key string, version SettingVersion) {
		if len(version.Value) > 0 {
			dots[key] = version.Dot
		}
	})
}

// GetSettingsGeneration returns that of the latest view.
func (s *Store) GetSettingsGeneration() uint64 {
	view := s.AcquireView()
	defer view.Release()
	return view.GetSettingsGeneration()
}

// GetSettingsGeneration returns a number that changes, within one process, whenever a setting without ScopeAuthorPrefix
// may have changed. It lets a reader cache what it derives from settings.
func (v *View) GetSettingsGeneration() uint64 { return v.summary.settingsGeneration }

// GetAuthorGeneration is GetSettingsGeneration for the settings with ScopeAuthorPrefix. Each scoped node's first upload has one,
// and no statement should wait for the accounts and members to be loaded again because of it.
func (v *View) GetAuthorGeneration() uint64 { return v.summary.authorGeneration }

func (s *summary) countSettingWrite(key string) {
	if strings.HasPrefix(key, ScopeAuthorPrefix) {
		s.authorGeneration++
	} else {
		s.settingsGeneration++
	}
}

// SetLocal stores a value that belongs to this disk and does not replicate. A nil value deletes the key.
// Unless isDurable is set, a power loss can undo the write.
func (s *Store) SetLocal(key string, value []byte, isDurable bool) error {
	if err := s.database.Disk.CheckSpace(disk.WriterMaintenance, len(value)); err != nil {
		return err
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := kv.WriteOrDelete(batch, kv.LocalSpace.GetKey([]byte(key)), value); err != nil {
		return err
	}
	if isDurable {
		return s.database.CommitDurably(batch)
	}
	return s.database.CommitBatch(batch)
}

// SetLocalBeforeCommit is SetLocal for a value that must be durable no later than the store's next commit. It takes no fsync.
func (s *Store) SetLocalBeforeCommit(key string, value []byte) error {
	defer s.localWriteCount.Add(1)
	return s.SetLocal(key, value, false)
}

// SyncLocal makes the values of SetLocalBeforeCommit durable.
func (s *Store) SyncLocal() error {
	writeCount := s.localWriteCount.Load()
	if writeCount == s.syncedLocalWriteCount.Load() {
		return nil
	}
	s.database.SyncLog()
	s.syncedLocalWriteCount.Store(writeCount)
	return nil
}

// CommitSettings makes a commit that has only options.Settings. It changes no row, so it does not wait for an exclusive transaction.
func (s *Store) CommitSettings(options CommitOptions) error {
	transaction := s.Begin()
	defer transaction.Rollback()
	local, err := transaction.buildCommit(options)
	if err != nil {
		return err
	}
	return s.commitInGroup(local)
}

// GetLocal returns a value stored by SetLocal, or nil.
func (s *Store) GetLocal(key string) ([]byte, error) {
	return kv.GetValue(s.database, kv.LocalSpace.GetKey([]byte(key)))
}

// ListLocal returns the values stored by SetLocal whose keys start with prefix.
func (s *Store) ListLocal(prefix string) (map[string][]byte, error) {
	values := map[string][]byte{}
	return values, kv.State{Snapshot: s.database}.ScanPrefix(kv.LocalSpace, []byte(prefix), func(key, value []byte) error {
		values[string(key)] = bytes.Clone(value)
		return nil
	})
}
