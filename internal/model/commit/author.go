package commit

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxUserLength bounds an application user, in characters.
const MaxUserLength = 255

const userSeparator = "\x00"

// JoinAuthor returns the Header.Author of an account and its application user, which is empty or passes ValidateUser.
func JoinAuthor(account, user string) string {
	if user == "" && !strings.Contains(account, userSeparator) {
		return account
	}
	return account + userSeparator + user
}

// SplitAuthor is the inverse of JoinAuthor.
func SplitAuthor(author string) (account, user string) {
	if index := strings.LastIndex(author, userSeparator); index >= 0 {
		return author[:index], author[index+len(userSeparator):]
	}
	return author, ""
}

// ValidateUser returns an error unless a commit can record user as its application user.
func ValidateUser(user string) error {
	if utf8.RuneCountInString(user) > MaxUserLength || !utf8.ValidString(user) || strings.ContainsFunc(user, unicode.IsControl) {
		return fmt.Errorf("an application user must be UTF-8 text of at most %d characters, without control characters", MaxUserLength)
	}
	return nil
}
