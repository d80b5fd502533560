package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/hooks"
)

// publicKeyRequest is the packet with which a client without TLS asks for the key that encrypts its password.
const publicKeyRequest = "\x02"

var getPasswordKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 2048) })

// cachingSHA2Method is the server's side of MySQL's caching_sha2_password. The library's method, which it embeds,
// refuses every client without TLS. The protocol's fast path is used only for root: it tells a client whether its password is
// correct before the limit on failed logins applies.
type cachingSHA2Method struct {
	mysql.AuthMethod
	accounts *accounts
}

func (m cachingSHA2Method) HandleAuthPluginData(
	connection *mysql.Conn, name string, challenge, response []byte, address net.Addr,
) (mysql.Getter, error) {
	// An unknown account goes through the exchange of one that has not logged in yet.
	user, _ := m.accounts.findUser(name, getHost(address))
	if len(response) <= 1 { // an empty password, after which a client expects no further packet
		return nil, newAccessDeniedError(name)
	}
	if name == RootAccount && subtle.ConstantTimeCompare(response, mysql.ScrambleCachingSha2Password(challenge[:saltBytes], []byte(m.accounts.rootPassword))) == 1 {
		return sql.MysqlConnectionUser{User: user.User, Host: user.Host}, writeAuthenticationData(connection, mysql.CachingSha2FastAuth)
	}
	password, err := requestPassword(connection, challenge[:saltBytes])
	if err != nil || !m.accounts.passwords.matchesPassword(user, string(bytes.TrimSuffix(password, []byte{0}))) ||
		!meetsTLSRequirement(user, connection) {
		return nil, newAccessDeniedError(name)
	}
	return sql.MysqlConnectionUser{User: user.User, Host: user.Host}, nil
}

// requestPassword returns the client's password, with its terminating zero byte.
func requestPassword(connection *mysql.Conn, nonce []byte) ([]byte, error) {
	packet, err := exchangeAuthenticationData(connection, mysql.CachingSha2FullAuth)
	if err != nil || connection.TLSEnabled() {
		return packet, err
	}
	key, err := getPasswordKey()
	if err == nil && string(packet) == publicKeyRequest {
		encoded, _ := x509.MarshalPKIXPublicKey(&key.PublicKey) // cannot fail for an RSA key
		packet, err = exchangeAuthenticationData(connection, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded})...)
	}
	if err != nil {
		return nil, err
	}
	password, err := rsa.DecryptOAEP(sha1.New(), nil, key, packet, nil)
	for index := range password {
		password[index] ^= nonce[index%len(nonce)]
	}
	return password, err
}

func exchangeAuthenticationData(connection *mysql.Conn, data ...byte) ([]byte, error) {
	if err := writeAuthenticationData(connection, data...); err != nil {
		return nil, err
	}
	return connection.ReadPacket(context.Background())
}

// writeAuthenticationData sends an AuthMoreData packet. The library exports no way to write a packet.
func writeAuthenticationData(connection *mysql.Conn, data ...byte) error {
	_, err := connection.Conn.Write(encodePacket(hooks.TakeSequenceNumber(connection), append([]byte{mysql.AuthMoreDataPacket}, data...)))
	return err
}

// meetsTLSRequirement applies the REQUIRE clause of an account. The server requests no client certificate, so a
// clause that needs one admits nobody.
func meetsTLSRequirement(user mysql_db.User, connection *mysql.Conn) bool {
	stream, isEncrypted := connection.Conn.(*tls.Conn)
	return user.SslType == "" || isEncrypted && user.SslType != "X509" && user.X509Issuer == "" && user.X509Subject == "" &&
		(user.SslCipher == "" || user.SslCipher == tls.CipherSuiteName(stream.ConnectionState().CipherSuite))
}
