// Package password lets the owner of an account prove a new password to nodes that trust neither the owner's node nor anything
// stored on it. Each password yields a signing key, which signs the State of the next one. See journal/own-password.md.
package password

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"sync"

	"golang.org/x/crypto/argon2"
)

// KeyPrefix, followed by the key of an account's setting, is the key of its State.
const KeyPrefix = "password-key/"

// ReusedNamePrefix starts the generation of an account if one with its user name, at any host, was dropped or has that prefix.
const ReusedNamePrefix = "r"

// The parameters of Argon2id are part of the stored format.
const argonPassCount, argonMemoryKiB, argonThreadCount = 3, 32 << 10, 1

// derivationMutex limits the memory of concurrent statements to that of one derivation.
var derivationMutex sync.Mutex

// State is the public record of one password of an account.
type State struct {
	// CredentialsDigest is that of the account's setting as an administrator signed it. The State is void beside any other.
	CredentialsDigest string `json:"credentials"`
	Salt              string `json:"salt"`
	PublicKey         []byte `json:"public_key"`
	// PreviousDigest is that of the replaced State, and Hash replaces the login hash of the account's setting. Both are empty
	// for a password that an administrator has set.
	PreviousDigest string `json:"previous,omitempty"`
	Hash           string `json:"hash,omitempty"`
}

// NewState returns a State with a new salt and the public key of plaintext.
func NewState(plaintext string) State {
	state := State{Salt: rand.Text()}
	key, _ := state.DeriveKey(plaintext)
	state.PublicKey = key.Public().(ed25519.PublicKey)
	return state
}

// DeriveKey returns the signing key of plaintext, and whether s has its public key.
func (s State) DeriveKey(plaintext string) (_ ed25519.PrivateKey, isCorrect bool) {
	derivationMutex.Lock()
	defer derivationMutex.Unlock()
	key := ed25519.NewKeyFromSeed(argon2.IDKey([]byte(plaintext), []byte(s.Salt), argonPassCount, argonMemoryKiB, argonThreadCount, ed25519.SeedSize))
	return key, bytes.Equal(key.Public().(ed25519.PublicKey), s.PublicKey)
}

// Encode returns the value of the setting of s.
func (s State) Encode() []byte {
	encoded, _ := json.Marshal(s) // cannot fail
	return encoded
}

// FindState returns the State of the account whose setting has credentialsKey, unless it has none or a void one.
func FindState(settings map[string][]byte, credentialsKey string) (state State, isFound bool) {
	if json.Unmarshal(settings[KeyPrefix+credentialsKey], &state) != nil || state.CredentialsDigest != ComputeDigest(settings[credentialsKey]) {
		return State{}, false
	}
	return state, true
}

// ComputeDigest returns the SHA-256 of a setting's value, in hexadecimal.
func ComputeDigest(value []byte) string {
	digest := sha256.Sum256(value)
	return hex.EncodeToString(digest[:])
}

// Change asks to replace the State of the account whose setting has CredentialsKey.
type Change struct {
	CredentialsKey string
	Next           State
	// SigningKey is that of the replaced password. It is never stored.
	SigningKey ed25519.PrivateKey
}
