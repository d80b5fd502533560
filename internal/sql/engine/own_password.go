package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/password"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// This file runs ALTER USER ... REPLACE, with which an account changes its own password on any node.

const errorIncorrectCurrentPassword, errorCurrentPasswordOfOtherAccount = 3891, 3893

var errConcurrentPasswordChange = mysql.NewSQLError(errorIncorrectCurrentPassword, "", "another change of the account arrived during the statement, and stands")

// ChangePassword changes the password of the account that NewSession would use. It fails with ErrAccessDenied if there is none.
func (e *Engine) ChangePassword(ctx context.Context, account, currentPassword, newPassword string) error {
	session, err := e.NewSession(account, "")
	if err != nil {
		return err
	}
	defer session.Close()
	return session.runCommand(ctx, "SET PASSWORD", func(ctx *sql.Context) error {
		_, err := session.runStatement(ctx, parsedStatement{tree: syntax.NewPasswordChange(currentPassword, newPassword)})
		return err
	})
}

func getAlteredAccount(alteration *sqlparser.DDL) accountName {
	return accountName{alteration.User.Name, cmp.Or(alteration.User.Host, "%")}
}

// resolveCurrentAccount returns tree with the session's account in place of USER().
func resolveCurrentAccount(ctx *sql.Context, tree sqlparser.Statement) sqlparser.Statement {
	if alteration, isAlter := tree.(*sqlparser.DDL); isAlter && alteration.User == syntax.CurrentAccount {
		resolved := *alteration
		resolved.User = sqlparser.AccountName{Name: ctx.Client().User, Host: ctx.Client().Address}
		return &resolved
	}
	return tree
}

// replacePassword commits an ALTER USER whose REPLACE clause has currentPassword.
func (e *Engine) replacePassword(ctx *sql.Context, alteration *sqlparser.DDL, currentPassword string, options store.CommitOptions) (result store.CommitResult, _ error) {
	name, clause := getAlteredAccount(alteration), alteration.Authentication
	if name != getClientAccount(ctx.Client()) {
		return result, mysql.NewSQLError(errorCurrentPasswordOfOtherAccount, "", "REPLACE is only for the session's own account, not for %s", name)
	} else if err := checkChangeable(name); err != nil {
		return result, err
	} else if clause.Password == "" {
		return result, mysql.NewSQLError(errorInvalidPassword, "", "the new password is empty, and an account without one cannot log in")
	}
	settings := *e.accounts.loadedSettings.Load()
	user, err := e.verifyCurrentPassword(settings, name, currentPassword)
	if err != nil {
		return result, err
	} else if clause.Plugin != "" && clause.Plugin != user.Plugin {
		return result, backend.NewUnsupportedError("REPLACE with another authentication plugin", "omit WITH")
	}
	if user.AuthString, err = hashPassword(user.Plugin, clause.Password); err != nil {
		return result, err
	}
	change := password.Change{CredentialsKey: settings.getCredentialsKey(name), Next: password.NewState(clause.Password)}
	state, hasKey := password.FindState(settings, change.CredentialsKey)
	if hasKey {
		change.SigningKey, hasKey = state.DeriveKey(currentPassword)
	}
	if !hasKey {
		return e.signFirstPasswordKey(ctx, settings, user, change.Next, options)
	}
	change.Next.CredentialsDigest, change.Next.PreviousDigest, change.Next.Hash = state.CredentialsDigest, password.ComputeDigest(state.Encode()), user.AuthString
	return e.accounts.commitPasswordChange(ctx, change, options)
}

// verifyCurrentPassword returns the account without its privileges. Failures are limited as those of logins are.
func (e *Engine) verifyCurrentPassword(settings accountSettings, name accountName, currentPassword string) (*mysql_db.User, error) {
	users, err := settings.loadCredentials(name)
	if err != nil {
		return nil, err
	}
	isCorrect := len(users) > 0 && canLogIn(*users[0]) && e.accounts.passwords.matchesPassword(*users[0], currentPassword)
	if refusal := e.RecordLogin(name.String(), name.user, isCorrect); refusal != nil {
		return nil, mysql.NewSQLError(errorHostIsBlocked, "", "too many incorrect passwords for %s; try again in %d s", name, refusal.DelaySeconds)
	} else if !isCorrect {
		return nil, mysql.NewSQLError(errorIncorrectCurrentPassword, "", "the current password of %s is incorrect", name)
	}
	return users[0], nil
}

// signFirstPasswordKey commits user, whose account has no public key in verified, as an administrator's change.
func (e *Engine) signFirstPasswordKey(
	ctx *sql.Context, verified accountSettings, user *mysql_db.User, state password.State, options store.CommitOptions,
) (store.CommitResult, error) {
	name := accountName{user.User, user.Host}
	begin := func() (*store.Transaction, error) { return e.options.Store.BeginSerial(ctx) }
	result, err := e.accounts.change(ctx, begin, options, func(edit *accountEdit) error {
		if !edit.hasAccount(name) || edit.getCredentialVersion(name) != verified.getCredentialVersion(name) {
			return errConcurrentPasswordChange
		}
		edit.passwordStates = map[string]password.State{user.AuthString: state}
		return edit.writeCredentials(user)
	})
	if errors.Is(err, membership.ErrNotAdministrator) || errors.Is(err, store.ErrNeedsFullNode) {
		err = fmt.Errorf("%w, and the password of %s was set by an earlier release or from a hash; change it once on an administrator node "+
			"(`meshdb members` lists them), and after a sync it can be changed on any node", membership.ErrNotAdministrator, name)
	}
	return result, err
}

// commitPasswordChange fails unless change is in force on this node afterwards.
func (a *accounts) commitPasswordChange(ctx context.Context, change password.Change, options store.CommitOptions) (result store.CommitResult, err error) {
	if err := a.changeLock.Acquire(ctx, 1); err != nil {
		return result, err
	}
	defer a.changeLock.Release(1)
	getEncodedState := func() []byte {
		state, _ := password.FindState(*a.loadedSettings.Load(), change.CredentialsKey)
		return state.Encode()
	}
	if err := a.refresh(); err != nil || password.ComputeDigest(getEncodedState()) != change.Next.PreviousDigest {
		return result, cmp.Or(err, error(errConcurrentPasswordChange))
	}
	result, err = a.registry.CommitPasswordChange(ctx, change, options)
	if err = cmp.Or(err, a.refresh()); err == nil && !bytes.Equal(getEncodedState(), change.Next.Encode()) {
		err = errConcurrentPasswordChange
	}
	return result, err
}
