package membership

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"
)

// invitedKeyPrefix, with a name, is the local key of the invitations that this node has issued for it: a JSON array of invitationRecord.
const invitedKeyPrefix = "peer/invited/"

// PendingInvitation describes an invitation without its secret. Of one that format 3 or earlier issued, only Name is known.
type PendingInvitation struct {
	Name            string    `json:"name"`
	IsAdministrator bool      `json:"administrator"`
	Scope           string    `json:"scope,omitempty"`
	ExpiresAt       time.Time `json:"expires_at,omitzero"`
}

type invitationRecord struct {
	PendingInvitation
	Generation uint64 `json:"generation"`
	PublicKey  []byte `json:"public_key"`
}

// decodeUnexpired returns the records of a value under invitedKeyPrefix.
func (r *Registry) decodeUnexpired(name string, encoded []byte) (records []invitationRecord, err error) {
	if bytes.Equal(encoded, []byte{1}) { // up to format 3
		return []invitationRecord{{PendingInvitation: PendingInvitation{Name: name}}}, nil
	} else if encoded != nil {
		err = json.Unmarshal(encoded, &records)
	}
	now := r.store.GetOptions().Now()
	return slices.DeleteFunc(records, func(record invitationRecord) bool {
		return !record.ExpiresAt.IsZero() && record.ExpiresAt.Unix() < now.Unix()
	}), err
}

func (r *Registry) recordInvitation(granted *Certificate, scopeName string) error {
	r.enrolmentMutex.Lock()
	defer r.enrolmentMutex.Unlock()
	encoded, err := r.store.GetLocal(invitedKeyPrefix + granted.Name)
	if err != nil {
		return err
	}
	records, err := r.decodeUnexpired(granted.Name, encoded)
	if err != nil {
		return err
	}
	added := PendingInvitation{granted.Name, granted.IsAdministrator, scopeName, time.Unix(granted.ExpiryUnix, 0).UTC()}
	if encoded, err = json.Marshal(append(records, invitationRecord{added, granted.generation, granted.InvitationKey})); err != nil {
		return err
	}
	return r.store.SetLocal(invitedKeyPrefix+granted.Name, encoded, true)
}

// ListPendingInvitations returns, by name, the invitations of this node that have not expired, were not revoked, and are not
// known to be used.
func (r *Registry) ListPendingInvitations() ([]PendingInvitation, error) {
	members, err := r.GetRosterAsAdministrator()
	if err != nil {
		return nil, err
	}
	stored, err := r.store.ListLocal(invitedKeyPrefix)
	pending := []PendingInvitation{}
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		records, err := r.decodeUnexpired(strings.TrimPrefix(key, invitedKeyPrefix), stored[key])
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			isUsed := members.Newest[record.Name] != nil
			if record.PublicKey != nil {
				isUsed = members.IsInvitationUsed(&Certificate{Name: record.Name, InvitationKey: record.PublicKey})
			}
			if record.Generation >= members.getGeneration(record.Name) && !isUsed {
				pending = append(pending, record.PendingInvitation)
			}
		}
	}
	return pending, err
}
