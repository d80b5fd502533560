package commit

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxUserLength bounds an application user, in characters.
const MaxUserLength = 255

const userSeparator, generationSeparator = "\x00", "\x01"

// JoinAuthor returns the Header.Author of an account and its application user, which is empty or passes ValidateUser.
func JoinAuthor(account, user string) string {
	if user == "" && !strings.Contains(account, userSeparator) {
		return account
	}
	return account + userSeparator + user
}

// JoinAuthorWithGeneration is JoinAuthor for an account that generation, unless it is empty, tells from earlier ones of its name.
func JoinAuthorWithGeneration(account, user, generation string) string {
	if generation == "" {
		return JoinAuthor(account, user)
	}
	return account + userSeparator + user + generationSeparator + generation
}

// SplitAuthor is the inverse of JoinAuthor.
func SplitAuthor(author string) (account, user string) {
	account, user, _ = SplitAuthorWithGeneration(author)
	return account, user
}

// SplitAuthorWithGeneration is the inverse of JoinAuthorWithGeneration.
func SplitAuthorWithGeneration(author string) (account, user, generation string) {
	index := strings.LastIndex(author, userSeparator)
	if index < 0 {
		return author, "", ""
	}
	user, generation, _ = strings.Cut(author[index+len(userSeparator):], generationSeparator)
	return author[:index], user, generation
}

// ValidateUser returns an error unless a commit can record user as its application user.
func ValidateUser(user string) error {
	if utf8.RuneCountInString(user) > MaxUserLength || !utf8.ValidString(user) || strings.ContainsFunc(user, unicode.IsControl) {
		return fmt.Errorf("an application user must be UTF-8 text of at most %d characters, without control characters", MaxUserLength)
	}
	return nil
}
