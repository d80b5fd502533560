package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// Key is the data key of a directory. All other keys are derived from it.
type Key [32]byte

// GenerateKey returns a random key.
func GenerateKey() (key Key) {
	rand.Read(key[:])
	return key
}

// deriveSecret returns the HMAC-SHA-256 of purpose, a zero byte and input.
func (k Key) deriveSecret(purpose string, input []byte) []byte {
	digest := hmac.New(sha256.New, k[:])
	digest.Write(append([]byte(purpose+"\x00"), input...))
	return digest.Sum(nil)
}

func (k Key) deriveCipher(purpose string, input []byte) cipher.Block {
	block, _ := aes.NewCipher(k.deriveSecret(purpose, input)) // it fails only for another key length
	return block
}

func (k Key) deriveWrapper() cipher.AEAD {
	wrapper, _ := cipher.NewGCMWithRandomNonce(k.deriveCipher("wrap", nil)) // it fails only for another cipher
	return wrapper
}

// WrapKey encrypts other with AES-GCM.
func (k Key) WrapKey(other Key) []byte { return k.deriveWrapper().Seal(nil, nil, other[:], nil) }

// UnwrapKey inverts WrapKey.
func (k Key) UnwrapKey(wrapped []byte) (other Key, _ error) {
	unwrapped, err := k.deriveWrapper().Open(nil, nil, wrapped, nil)
	copy(other[:], unwrapped)
	return other, err
}

// hashDigitCount is the length of a SHA-256 hash in hexadecimal.
const hashDigitCount = 2 * sha256.Size

// nameCipher encrypts the hash at the start of a file's name, which would prove that a disk holds a known file.
type nameCipher struct {
	block cipher.Block
	// prefix starts each encrypted name, and identifies the key.
	prefix string
}

func newNameCipher(key Key) nameCipher {
	return nameCipher{key.deriveCipher("name", nil), "k" + hex.EncodeToString(key.deriveSecret("name prefix", nil)[:8]) + "-"}
}

// transformHash applies mode to the hash at the start of name.
func (n nameCipher) transformHash(name string, newMode func(cipher.Block, []byte) cipher.BlockMode) (_ string, hasHash bool) {
	if len(name) < hashDigitCount || strings.Trim(name[:hashDigitCount], "0123456789abcdef") != "" {
		return name, false
	}
	hash, _ := hex.DecodeString(name[:hashDigitCount])
	// The IV is constant, because a lookup needs the same name each time.
	newMode(n.block, make([]byte, aes.BlockSize)).CryptBlocks(hash, hash)
	return hex.EncodeToString(hash) + name[hashDigitCount:], true
}

func (n nameCipher) encryptName(name string) string {
	if encrypted, hasHash := n.transformHash(name, cipher.NewCBCEncrypter); hasHash {
		return n.prefix + encrypted
	}
	return name
}

func (n nameCipher) decryptName(name string) string {
	if encrypted, hasPrefix := strings.CutPrefix(name, n.prefix); hasPrefix {
		name, _ = n.transformHash(encrypted, cipher.NewCBCDecrypter)
	}
	return name
}
