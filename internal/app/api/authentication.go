package api

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"net"
	"strconv"
	"sync"
	"time"

	"meshdb/internal/history/conflict"
	"meshdb/internal/sql/engine"
)

const (
	loginLifetime = 12 * time.Hour
	// maxLoginsPerAccount bounds the table. A further login ends that account's oldest one.
	maxLoginsPerAccount = 100
)

// LoginRequest is the body of POST /login.
type LoginRequest struct {
	Account  string `json:"account"`
	Password string `json:"password"`
}

// Account describes the caller.
type Account struct {
	Name            string `json:"account"`
	IsAdministrator bool   `json:"administrator"`
}

// Login is the response of POST /login. Token is a bearer token.
type Login struct {
	Account
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}

// login keeps the credentials to check them on each request, so a changed password or a dropped account, on
// any node, ends it.
type login struct {
	credentials LoginRequest
	// credentialVersion keeps the login ended when the account gets its earlier password again.
	credentialVersion string
	expiresAt         time.Time
	listings          *conflict.ConnectionListings
}

// loginTable holds logins by the hash of their token, so that the time of a lookup reveals nothing of a token.
type loginTable struct {
	mutex  sync.Mutex
	logins map[[sha256.Size]byte]login
}

func (t *loginTable) addLogin(token string, added login) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.logins == nil {
		t.logins = map[[sha256.Size]byte]login{}
	}
	maps.DeleteFunc(t.logins, func(_ [sha256.Size]byte, old login) bool { return time.Now().After(old.expiresAt) })
	var oldest [sha256.Size]byte
	count := 0
	for key, other := range t.logins {
		if other.credentials.Account == added.credentials.Account {
			if count++; count == 1 || other.expiresAt.Before(t.logins[oldest].expiresAt) {
				oldest = key
			}
		}
	}
	if count >= maxLoginsPerAccount {
		delete(t.logins, oldest)
	}
	t.logins[sha256.Sum256([]byte(token))] = added
}

func (t *loginTable) findLogin(token string) (found login, isValid bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found = t.logins[sha256.Sum256([]byte(token))]
	return found, time.Now().Before(found.expiresAt)
}

func (t *loginTable) removeLogin(token string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.logins, sha256.Sum256([]byte(token)))
}

// authenticate sets the account of a call from its bearer token.
func (s *Server) authenticate(c *call) (err error) {
	token := c.getBearerToken()
	if subtle.ConstantTimeCompare([]byte(token), []byte(s.node.Token)) == 1 {
		c.account = engine.Account{Name: engine.RootAccount, IsAdministrator: true}
		c.privileges, err = s.node.Engine.GetPrivileges(engine.RootAccount)
		return err
	}
	if found, isValid := s.logins.findLogin(token); isValid {
		c.listings = found.listings
		if err = s.checkCredentials(c, found.credentials); err == nil && c.privileges.GetCredentialVersion() != found.credentialVersion {
			err = engine.ErrAccessDenied
		}
		return err
	}
	return classUnauthorized.newError(
		`the request needs "Authorization: Bearer TOKEN", with the content of the data directory's token file or an unexpired login's token`)
}

// checkCredentials sets the account of a call from a password.
func (s *Server) checkCredentials(c *call, credentials LoginRequest) (err error) {
	if c.account, err = s.node.Engine.Authenticate(credentials.Account, credentials.Password); err != nil {
		return err
	}
	if c.privileges, err = s.node.Engine.GetPrivileges(credentials.Account); err != nil {
		return err
	}
	// Sessions run as clients on localhost, so an account limited to some hosts must admit the caller's too.
	if !c.privileges.AllowsHost(c.getRemoteHost()) {
		return engine.ErrAccessDenied
	}
	return nil
}

func (c *call) getRemoteHost() string {
	host, _, _ := net.SplitHostPort(c.request.RemoteAddr)
	return host
}

func (s *Server) logIn(c *call, request LoginRequest) (Login, error) {
	err := s.checkCredentials(c, request)
	if refusal := s.node.Engine.RecordLogin(c.getRemoteHost(), request.Account, err == nil); refusal != nil {
		c.Header().Set("Retry-After", strconv.Itoa(refusal.DelaySeconds))
		return Login{}, classTooManyLogins.newError("%v", refusal)
	} else if err != nil {
		return Login{}, err
	}
	response := Login{Account: convertAccount(c.account), Token: rand.Text(), ExpiresAt: time.Now().Add(loginLifetime)}
	s.logins.addLogin(response.Token, login{
		credentials: request, credentialVersion: c.privileges.GetCredentialVersion(), expiresAt: response.ExpiresAt, listings: new(conflict.ConnectionListings),
	})
	return response, nil
}

func (s *Server) logOut(c *call) (struct{}, error) {
	s.logins.removeLogin(c.getBearerToken())
	return struct{}{}, nil
}

func convertAccount(account engine.Account) Account {
	return Account{Name: account.Name, IsAdministrator: account.IsAdministrator}
}
