package membership

import (
	"context"
	"encoding/json"
)

// recoveryKey is the content of a record of CategoryRecovery.
type recoveryKey struct {
	PublicKey string `json:"public_key"`
	// Sequence is above that of the record which it replaces. Between equal ones, the higher record ID wins.
	Sequence uint64 `json:"sequence"`
}

func (m *Roster) findRecoveryKey() (newest recoveryKey) {
	for _, record := range m.ListRecords(CategoryRecovery) {
		var content recoveryKey
		if isRevoked, _ := m.IsRecordRevoked(record); !isRevoked && json.Unmarshal(record.Content, &content) == nil && content.Sequence >= newest.Sequence {
			newest = content
		}
	}
	return newest
}

// GetRecoveryKey returns the public key for which encrypted nodes wrap their data keys. It is empty if a revocation has voided
// every record, and isKnown is false if there is no record.
func (m *Roster) GetRecoveryKey() (publicKey string, isKnown bool) {
	for _, record := range m.signedRecords {
		if record.Category == CategoryRecovery {
			return m.findRecoveryKey().PublicKey, true
		}
	}
	return "", false
}

// ListRecoveryRecordIDs returns the IDs of the recovery keys that member has signed.
func (m *Roster) ListRecoveryRecordIDs(member string) (ids []string) {
	for _, record := range m.ListRecords(CategoryRecovery) {
		if record.Signer.GetLeaf().Name == member {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

// SetRecoveryKey commits publicKey as the cluster's recovery key. author is recorded in the commit.
func (r *Registry) SetRecoveryKey(ctx context.Context, author, publicKey string) error {
	members, err := r.GetRosterAsAdministrator()
	if err != nil {
		return err
	}
	if current := members.findRecoveryKey(); current.PublicKey != publicKey {
		_, err = r.CommitSettings(ctx, author, "Set the recovery key", SignRecord(r.identity, CategoryRecovery, recoveryKey{publicKey, current.Sequence + 1}))
	}
	return err
}
