package typing

import (
	"iter"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
)

// iterateMatches yields what FindAllStringSubmatchIndex returns, and ends early if ctx is cancelled.
func (s patternSearch) iterateMatches(ctx *sql.Context, maxCount int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		var following *regexp.Regexp
		if s.isLong() {
			following = s.compileFollowing()
		}
		if following == nil {
			for _, match := range s.FindAllStringSubmatchIndex(s.text, maxCount) {
				if !yield(match) {
					return
				}
			}
			return
		}
		for offset, previousEnd := 0, -1; maxCount != 0 && offset <= len(s.text); {
			match := s.findMatchFrom(ctx, following, offset)
			if match == nil || ctx.Err() != nil {
				return
			}
			isEmpty := match[1] == offset
			// An empty match directly after another is none.
			if !isEmpty || match[0] != previousEnd {
				if maxCount--; !yield(match) {
					return
				}
			}
			if offset, previousEnd = match[1], match[1]; isEmpty {
				_, width := utf8.DecodeRuneInString(s.text[offset:])
				offset += max(width, 1)
			}
		}
	}
}

// compileFollowing returns a pattern whose first group is the first match after a text's first character. Package regexp
// searches a reader only from its start, and that character decides ^ and \b. The result is nil if it would be too large.
func (s patternSearch) compileFollowing() *regexp.Regexp {
	parsed, _ := syntax.Parse(s.String(), syntax.Perl) // it has compiled. Unlike the source, its text cannot end inside \Q.
	following, _ := regexp.Compile(`\A(?s:..*?)(` + parsed.String() + `)`)
	return following
}

// findMatchFrom returns the first match that starts at offset or later, or nil.
func (s patternSearch) findMatchFrom(ctx *sql.Context, following *regexp.Regexp, offset int) []int {
	if offset == 0 {
		return s.FindReaderSubmatchIndex(cancellableReader{ctx, strings.NewReader(s.text)})
	}
	_, width := utf8.DecodeLastRuneInString(s.text[:offset])
	match := following.FindReaderSubmatchIndex(cancellableReader{ctx, strings.NewReader(s.text[offset-width:])})
	if match == nil {
		return nil
	}
	for index := range match {
		if match[index] >= 0 {
			match[index] += offset - width
		}
	}
	return match[2:]
}
