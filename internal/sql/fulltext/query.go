package fulltext

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"meshdb/internal/model/value"
)

// term is a word, a prefix, a phrase, or a group of terms.
type term struct {
	// operator is one of +-~<> or zero.
	operator rune
	words    []*word
	isPrefix bool
	// maxDistance, unless it is zero, is the number of consecutive words among which those of a phrase can be in any order.
	maxDistance int
	// children is not empty for a group.
	children []*term
	// rowCount is the number of rows in which a term that is no group occurs.
	rowCount int
}

// Search is a parsed query with the statistics of a table. It is not safe for concurrent use.
type Search struct {
	vocabulary vocabulary
	root       *term
	leaves     []*term
	rowCount   int
	document   []*word
}

// The limits of a query, as in InnoDB and so that one row takes a bounded time.
const maxGroupDepth, maxQueryWordCount = 32, 4096

// NewSearch parses query. As in MyISAM, a misplaced operator is ignored.
func NewSearch(query string, isBoolean bool, collation value.Collation) (*Search, error) {
	s := &Search{vocabulary: vocabulary{collation, map[string]*word{}}, root: new(term)}
	if len(splitWords(query)) > maxQueryWordCount {
		return nil, fmt.Errorf("the full-text query exceeds the limit of %d words", maxQueryWordCount)
	}
	groups, operator, isInWord := []*term{s.root}, rune(0), false
	for query != "" || len(groups) > 1 {
		character, length := utf8.DecodeRuneInString(query)
		group := groups[len(groups)-1]
		switch {
		case isWordCharacter(character) || character == '"' && strings.Contains(query[1:], `"`):
			leaf := &term{operator: operator}
			if length = s.readLeaf(leaf, query, isBoolean); len(leaf.words) > 0 {
				group.children, s.leaves = append(group.children, leaf), append(s.leaves, leaf)
			}
		case !isBoolean:
		case strings.ContainsRune("+-~<>", character):
			operator, query, isInWord = character, query[length:], false
			continue
		case character == '(' && len(groups) > maxGroupDepth:
			return nil, fmt.Errorf("the full-text query exceeds the limit of %d nested parentheses", maxGroupDepth)
		case character == '(':
			groups = append(groups, &term{operator: operator})
		case (character == ')' || query == "") && len(groups) > 1:
			if groups = groups[:len(groups)-1]; len(group.children) > 0 {
				groups[len(groups)-1].children = append(groups[len(groups)-1].children, group)
			}
		}
		// An operator applies to each word up to the next space, as to both of O'Brien.
		isSpace := unicode.IsSpace(character)
		if query = query[length:]; isSpace && isInWord || strings.ContainsRune(`()"*`, character) {
			operator = 0
		}
		isInWord = !isSpace
	}
	return s, nil
}

// readLeaf sets leaf to the word or phrase at the start of query, and returns its length. One without an indexed word gets no words.
func (s *Search) readLeaf(leaf *term, query string, isBoolean bool) (length int) {
	rest := strings.TrimLeftFunc(query, isWordCharacter)
	text := query[:len(query)-len(rest)]
	if leaf.isPrefix = isBoolean && strings.HasPrefix(rest, "*"); text == "" {
		text, rest, _ = strings.Cut(query[1:], `"`)
		if distance, hasDistance := strings.CutPrefix(strings.TrimLeft(rest, " "), "@"); hasDistance && isBoolean {
			rest = strings.TrimLeft(distance, "0123456789")
			leaf.maxDistance, _ = strconv.Atoi(distance[:len(distance)-len(rest)]) // no digits are no distance
		}
	}
	for leaf.words = s.vocabulary.appendWords(nil, text); len(leaf.words) > 0 && !leaf.words[0].isIndexed && !leaf.isPrefix; {
		leaf.words = leaf.words[1:]
	}
	return len(query) - len(rest)
}
