package commit

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// immutableKeyPrefix starts the key of a setting that no commit can replace or delete.
const immutableKeyPrefix = "immutable/"

// GetImmutablePrefix returns the common key prefix of the immutable settings of one category.
func GetImmutablePrefix(category string) string { return immutableKeyPrefix + category + "/" }

// PasswordCategory is that of the immutable settings in which an account's owner changes its password.
const PasswordCategory = "password"

// IsPasswordChange reports whether the setting is of PasswordCategory.
func (s Setting) IsPasswordChange() bool {
	return strings.HasPrefix(s.Key, GetImmutablePrefix(PasswordCategory))
}

// NewImmutableSetting returns a setting whose key ends with the digest of value.
func NewImmutableSetting(category string, value []byte) Setting {
	return Setting{GetImmutablePrefix(category) + getValueDigest(value), value}
}

// IsEffective is false for a write of any other value to the key of an immutable setting. A store ignores it.
func (s Setting) IsEffective() bool {
	return !strings.HasPrefix(s.Key, immutableKeyPrefix) || strings.HasSuffix(s.Key, getValueDigest(s.Value))
}

func getValueDigest(value []byte) string {
	digest := sha256.Sum256(value)
	return hex.EncodeToString(digest[:])
}
