package scopelink

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"io"
	"slices"
	"sync"

	"filippo.io/age"
	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
)

// savedSealingKeyKey is the local key of a savedSealingKey.
const savedSealingKeyKey = "scope/own-sealing-key"

// sealingKey is the age key of the copies that a server makes, while its recipients stay the same and no commit stops being replicated.
type sealingKey struct {
	identity   *age.X25519Identity
	generation uint64
	readerKeys []ed25519.PublicKey
	// wrapKey returns the key, encrypted to each of readerKeys.
	wrapKey func() ([]byte, error)
}

// savedSealingKey lets a restarted server continue its copies. It is stored only while Replicated is exactly what those omit.
type savedSealingKey struct {
	Identity   string              `json:"identity"`
	ReaderKeys []ed25519.PublicKey `json:"reader_keys"`
	Replicated []causal.Dot        `json:"replicated"`
}

type sealer struct {
	mutex      sync.Mutex
	key        *sealingKey
	replicated *causal.CommitSet // when key was last used
	isSaved    bool
}

func newSealingKey(identity *age.X25519Identity, readerKeys []ed25519.PublicKey) *sealingKey {
	return &sealingKey{identity, xxhash.Sum64String(identity.Recipient().String()), readerKeys, sync.OnceValues(func() ([]byte, error) {
		recipients, err := bundle.ConvertPublicKeys(readerKeys)
		if err != nil {
			return nil, err
		}
		var envelope bytes.Buffer
		encryptor, err := age.Encrypt(&envelope, recipients...)
		if err != nil {
			return nil, err
		}
		_, err = io.WriteString(encryptor, identity.String())
		err = cmp.Or(err, encryptor.Close())
		return envelope.Bytes(), err
	})}
}

// getSealingKey returns the current key, and the result of Servers.GetReplicated.
func (r *Replica) getSealingKey() (*sealingKey, *causal.CommitSet, error) {
	s := &r.sealer
	s.mutex.Lock()
	defer s.mutex.Unlock()
	roster, rosterErr := r.Members.GetRoster()
	replicated, err := r.Servers.GetReplicated()
	if err = cmp.Or(rosterErr, err); err == nil && s.key == nil {
		err = r.loadSealingKeyLocked()
	}
	if err != nil {
		return nil, nil, err
	}
	readerKeys := roster.ListFullNodeKeys(func(reader *membership.Certificate) bool {
		return reader.IsAdministrator || roster.Addresses[reader.Name] != "" || reader.Name == r.Members.GetIdentity().GetName()
	})
	isWithdrawn := s.replicated != nil && (replicated == nil || s.replicated.CountMissing(replicated) > 0) || s.replicated == nil && replicated != nil
	isReplaced := s.key == nil || isWithdrawn || !slices.EqualFunc(readerKeys, s.key.readerKeys, func(left, right ed25519.PublicKey) bool { return left.Equal(right) })
	if s.isSaved && (isReplaced || replicated.CountMissing(s.replicated) > 0) {
		if err := r.Store.SetLocal(savedSealingKeyKey, nil, true); err != nil {
			return nil, nil, err
		}
		s.isSaved = false
	}
	if isReplaced {
		identity, err := age.GenerateX25519Identity()
		if err != nil {
			return nil, nil, err
		}
		s.key = newSealingKey(identity, readerKeys)
	}
	s.replicated = replicated
	return s.key, replicated, nil
}

func (r *Replica) loadSealingKeyLocked() error {
	var saved savedSealingKey
	if err := localstate.Load(r.Store, savedSealingKeyKey, &saved); err != nil || saved.Identity == "" {
		return err
	}
	identity, err := age.ParseX25519Identity(saved.Identity)
	if err != nil {
		return kv.MarkCorrupt(err)
	}
	s, graph := &r.sealer, r.Store.GetGraph()
	checkReads := graph.WatchReads()
	replicated := graph.Expand(saved.Replicated)
	if err := checkReads(); err != nil {
		return err
	}
	s.key, s.replicated, s.isSaved = newSealingKey(identity, saved.ReaderKeys), replicated, true
	return nil
}

// saveSealingKey stores key, unless it has been replaced. A failure only makes a restart repeat the copies.
func (r *Replica) saveSealingKey(key *sealingKey) {
	s := &r.sealer
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.key == key && !s.isSaved && s.replicated != nil {
		saved := savedSealingKey{key.identity.String(), key.readerKeys, s.replicated.ListMissingTips(r.Store.GetGraph().NewSet(nil))}
		s.isSaved = localstate.Save(r.Store, savedSealingKeyKey, saved) == nil
	}
}
