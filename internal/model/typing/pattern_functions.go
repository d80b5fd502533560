package typing

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	lru "github.com/hashicorp/golang-lru/v2"

	"meshdb/internal/model/value"
)

// patternFunctions holds the functions of regular expressions. go-mysql-server's count bytes, and have character
// classes for ASCII only. Its constructors supply the default of each argument but the last, the match type.
var patternFunctions = map[string]*definition{
	"regexp_like":    newIntegerFunction("s", computePatternTest),
	"regexp_instr":   newIntegerFunction("ssiiis", computePatternPosition),
	"regexp_substr":  newTextFunction("ssiis", computePatternSubstring),
	"regexp_replace": newTextFunction("sssiis", computePatternReplacement),
}

// ErrInvalidPattern reports a regular expression or match type that cannot be evaluated.
var ErrInvalidPattern = errors.New("invalid regular expression")

// unicodeClasses has the content of a bracket expression for each class that Go limits to ASCII.
var unicodeClasses = map[string]string{
	"[:alpha:]": `\pL`, "[:^alpha:]": `\PL`, "[:alnum:]": `\pL\pN`, "[:^alnum:]": `\pC\pM\pP\pS\pZ`, "[:word:]": `\pL\pN_`,
	"[:upper:]": `\p{Lu}`, "[:^upper:]": `\P{Lu}`, "[:lower:]": `\p{Ll}`, "[:^lower:]": `\P{Ll}`, "[:digit:]": `\p{Nd}`,
	"[:space:]": `\s\v\x85\pZ`, "[:blank:]": `\t\p{Zs}`, "[:punct:]": `[:punct:]\pP`,
	"[:graph:]": `\pL\pM\pN\pP\pS`, "[:print:]": `\pL\pM\pN\pP\pS\p{Zs}`,
	`\d`: `\p{Nd}`, `\D`: `\P{Nd}`, `\s`: `\s\v\x85\pZ`, `\S`: `\x00-\x08\x0e-\x1f\pL\pM\pN\pP\pS\p{Cf}`,
	`\w`: `\pL\pN_`, `\W`: `\pC\pM\pS\pZ\p{Pd}\p{Ps}\p{Pe}\p{Pi}\p{Pf}\p{Po}`,
}

var (
	patternTokenPattern = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|$)|\\.|\[\^?]?(?:\[:\^?\w+:]|\\.|[^]])*]`)
	classPattern        = regexp.MustCompile(`(?s)\[:\^?\w+:]|\\.`)
	referencePattern    = regexp.MustCompile(`(?s)\\.|\$\d?`)
)

type compiledPattern struct {
	*regexp.Regexp
	hasWordBoundary bool
}

const maxCachedPatternCount, maxCachedPatternLength = 256, 1024

var compiledPatterns, _ = lru.New[string, compiledPattern](maxCachedPatternCount) // fails only on a size below 1

func compilePattern(pattern string) (compiled compiledPattern, err error) {
	if cached, ok := compiledPatterns.Get(pattern); ok {
		return cached, nil
	}
	compiled.Regexp, err = regexp.Compile(patternTokenPattern.ReplaceAllStringFunc(pattern, func(token string) string {
		if compiled.hasWordBoundary = compiled.hasWordBoundary || strings.EqualFold(token, `\b`); token[0] == '[' {
			return "[" + classPattern.ReplaceAllStringFunc(token[1:], func(name string) string { return cmp.Or(unicodeClasses[name], name) })
		} else if content, isClass := unicodeClasses[token]; isClass {
			return "[" + content + "]"
		}
		return token
	}))
	if err != nil {
		return compiled, fmt.Errorf("%w: %w", ErrInvalidPattern, err)
	} else if len(pattern) <= maxCachedPatternLength {
		compiledPatterns.Add(pattern, compiled)
	}
	return compiled, nil
}

// patternSearch is the first argument of a call, split at the position where the search starts. For a binary string,
// each byte is written as the character of that number.
type patternSearch struct {
	compiledPattern
	skipped, text string
}

// startSearch takes the index of the optional match type among the arguments.
func (c textCall) startSearch(position, matchTypeIndex int) (search patternSearch, err error) {
	flags := ""
	if strings.HasSuffix(c.collation.Name(), "_ci") {
		flags = "(?i)"
	}
	if len(c.arguments) > matchTypeIndex {
		for _, letter := range c.getText(matchTypeIndex) {
			flag, ok := map[rune]string{'c': "(?-i)", 'i': "(?i)", 'm': "(?m)", 'n': "(?s)", 'u': ""}[letter]
			if flags += flag; !ok {
				return search, fmt.Errorf("%w: unknown match type %q", ErrInvalidPattern, letter)
			}
		}
	}
	text, pattern := c.getText(0), c.getText(1)
	if position < 1 || position > 1 && position > c.countCharacters(text)+1 {
		return search, fmt.Errorf("%w: the position %d is outside the text", ErrInvalidPattern, position)
	}
	offset := c.findOffset(text, position-1)
	if search.skipped, search.text = text[:offset], text[offset:]; c.collation == value.BinaryCollation {
		search.text, pattern = string(c.splitText(search.text)), string(c.splitText(pattern))
	}
	search.compiledPattern, err = compilePattern(flags + pattern)
	isOtherLetter := func(character rune) bool {
		return character > unicode.MaxASCII && unicode.In(character, unicode.L, unicode.N)
	}
	if search.hasWordBoundary && strings.ContainsFunc(search.text, isOtherLetter) {
		err = fmt.Errorf(`%w: \b is not supported for text with letters outside ASCII; use (^|\W) and (\W|$)`, ErrInvalidPattern)
	}
	return search, err
}

// isLong reports whether the search can take long enough to need a cancellableReader, which is slower than a string.
func (s patternSearch) isLong() bool {
	const minTextBytes, minStepCount = 1 << 12, 1 << 30
	return len(s.text) >= minTextBytes || len(s.text)*len(s.text)*len(s.String()) >= minStepCount
}

// cancellableReader ends early if ctx is cancelled. correctedCall then discards the result.
type cancellableReader struct {
	ctx  *sql.Context
	text *strings.Reader
}

func (r cancellableReader) ReadRune() (rune, int, error) {
	const bytesPerCheck = 1 << 10
	if r.text.Len()%bytesPerCheck < utf8.UTFMax && r.ctx.Err() != nil {
		return 0, 0, r.ctx.Err()
	}
	return r.text.ReadRune()
}

func (s patternSearch) hasMatch(ctx *sql.Context) bool {
	if prefix, isWhole := s.LiteralPrefix(); s.isLong() && !isWhole {
		return strings.Contains(s.text, prefix) && s.MatchReader(cancellableReader{ctx, strings.NewReader(s.text)})
	}
	return s.MatchString(s.text)
}

func computePatternTest(c textCall) (any, error) {
	search, err := c.startSearch(1, 2)
	if err == nil && search.hasMatch(c.ctx) {
		return int64(1), nil
	}
	return int64(0), err
}

// findOccurrence returns the text before the match that the third and fourth arguments select, and the match, or nil.
func (c textCall) findOccurrence(matchTypeIndex int) (parts []string, _ error) {
	search, err := c.startSearch(c.getCount(2), matchTypeIndex)
	if occurrence := max(c.getCount(3), 1); err == nil {
		for match := range search.iterateMatches(c.ctx, occurrence) {
			if occurrence--; occurrence == 0 {
				return []string{search.text[:match[0]], search.text[match[0]:match[1]]}, nil
			}
		}
	}
	return nil, err
}

func computePatternPosition(c textCall) (any, error) {
	parts, err := c.findOccurrence(5)
	if parts == nil {
		return int64(0), err
	} else if returnsEnd := c.getCount(4) != 0; returnsEnd {
		parts[0] += parts[1]
	}
	return int64(c.getCount(2) + utf8.RuneCountInString(parts[0])), nil
}

func computePatternSubstring(c textCall) (any, error) {
	parts, err := c.findOccurrence(4)
	if parts == nil {
		return nil, err
	}
	return c.joinCharacters([]rune(parts[1])), nil
}

// computePatternReplacement takes both MySQL's $1 and MariaDB's \1 for a group.
func computePatternReplacement(c textCall) (any, error) {
	search, err := c.startSearch(c.getCount(3), 5)
	if err != nil {
		return nil, err
	}
	template := referencePattern.ReplaceAllStringFunc(string(c.splitText(c.getText(2))), func(token string) string {
		if group, err := strconv.Atoi(token[1:]); err == nil && (token[0] == '\\' || group <= search.NumSubexp()) {
			return "${" + token[1:] + "}"
		}
		return strings.ReplaceAll(strings.TrimPrefix(token, `\`), "$", "$$")
	})
	var result []byte
	end, matchCount, occurrence := 0, 0, c.getCount(4)
	for match := range search.iterateMatches(c.ctx, -1) {
		if matchCount++; occurrence <= 0 || occurrence == matchCount {
			result, end = search.ExpandString(append(result, search.text[end:match[0]]...), template, search.text, match), match[1]
		}
		if len(result) > maxBuiltValueLength {
			return nil, ErrValueTooLong
		}
	}
	return search.skipped + c.joinCharacters([]rune(string(result)+search.text[end:])), nil
}
