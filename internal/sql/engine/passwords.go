package engine

import (
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/password"
)

const (
	// maxPasswordBytes is MySQL's limit. The cost of the hash is quadratic in the length.
	maxPasswordBytes = 256
	// hashIterationThousands is 20 times MySQL's default, because every laptop holds the hashes.
	hashIterationThousands = 100
	// The lengths of caching_sha2_password's salt and of its whole stored hash.
	saltBytes, saltedHashBytes = 20, 70

	errorInvalidPassword = 1819
)

// hashPassword returns a hash in the format of MySQL's mysql_native_password if that is plugin, and otherwise in that of
// caching_sha2_password, with a new salt.
func hashPassword(plugin, plaintext string) (string, error) {
	if plugin == string(mysql.MysqlNativePassword) {
		return hashNativePassword(plaintext), nil
	} else if len(plaintext) > maxPasswordBytes {
		return "", mysql.NewSQLError(errorInvalidPassword, "", "the password has %d bytes, and the limit is %d", len(plaintext), maxPasswordBytes)
	}
	hash, err := mysql.SerializeCachingSha2PasswordAuthString(plaintext, []byte(rand.Text()[:saltBytes]), hashIterationThousands)
	return string(hash), err
}

func hashNativePassword(plaintext string) string {
	inner := sha1.Sum([]byte(plaintext))
	return fmt.Sprintf("*%X", sha1.Sum(inner[:]))
}

// hashNewPasswords returns a copy of an account statement with a salted hash in place of each password, unless the statement
// names another plugin. go-mysql-server's default is unsalted SHA-1. states is for accountEdit.passwordStates.
func hashNewPasswords(tree sqlparser.Statement) (_ sqlparser.Statement, states map[string]password.State, _ error) {
	var clauses []**sqlparser.Authentication
	switch original := tree.(type) {
	case *sqlparser.CreateUser:
		copied := *original
		tree, copied.Users = &copied, slices.Clone(original.Users)
		for index := range copied.Users {
			clauses = append(clauses, &copied.Users[index].Auth1)
		}
	case *sqlparser.DDL:
		copied := *original
		tree, clauses = &copied, append(clauses, &copied.Authentication)
	}
	states = map[string]password.State{}
	for _, field := range clauses {
		clause := *field
		if clause == nil || clause.Password == "" {
			continue
		}
		hash, err := hashPassword(clause.Plugin, clause.Password)
		if err != nil {
			return nil, nil, err
		}
		if states[hash] = password.NewState(clause.Password); clause.Plugin == "" || clause.Plugin == string(mysql.CachingSha2Password) {
			*field = &sqlparser.Authentication{Plugin: string(mysql.CachingSha2Password), Identity: hash}
		}
	}
	return tree, states, nil
}

// passwordVerifier checks passwords against stored hashes. As in MySQL, only the first correct login computes the
// slow hash. Later ones use a fast digest that stays in memory.
type passwordVerifier struct {
	// hashMutex limits clients that have not authenticated to one core.
	hashMutex sync.Mutex
	// digests maps a stored hash to SHA-256(SHA-256(password)).
	digests sync.Map
}

// getCachedDigest returns nil until the user's current password has been verified once.
func (v *passwordVerifier) getCachedDigest(user mysql_db.User) []byte {
	cached, _ := v.digests.Load(user.AuthString)
	digest, _ := cached.([]byte)
	return digest
}

func (v *passwordVerifier) matchesPassword(user mysql_db.User, password string) bool {
	isEqual := func(left, right []byte) bool { return subtle.ConstantTimeCompare(left, right) == 1 }
	if user.Plugin != string(mysql.CachingSha2Password) {
		return isEqual([]byte(hashNativePassword(password)), []byte(user.AuthString))
	}
	// The library indexes a stored hash without checking its length.
	if len(password) > maxPasswordBytes || len(user.AuthString) != saltedHashBytes {
		return false
	}
	inner := sha256.Sum256([]byte(password))
	digest := sha256.Sum256(inner[:])
	if v.getCachedDigest(user) == nil {
		v.hashMutex.Lock()
		defer v.hashMutex.Unlock()
	}
	if cached := v.getCachedDigest(user); cached != nil {
		return isEqual(digest[:], cached)
	}
	_, iterationThousands, salt, _, err := mysql.DeserializeCachingSha2PasswordAuthString([]byte(user.AuthString))
	if err != nil {
		return false
	}
	hash, err := mysql.SerializeCachingSha2PasswordAuthString(password, salt, iterationThousands)
	if err != nil || !isEqual(hash, []byte(user.AuthString)) {
		return false
	}
	v.digests.Store(user.AuthString, digest[:])
	return true
}
