package fulltext

import (
	"math"
	"slices"
)

// columnSeparator equals no word, so that a phrase is in one column.
var columnSeparator = &word{key: "\xff"}

func (s *Search) readDocument(texts []string) {
	s.document = s.document[:0]
	for _, text := range texts {
		s.document = append(s.vocabulary.appendWords(s.document, text), columnSeparator)
	}
}

// AddRow adds the texts of one row to the statistics.
func (s *Search) AddRow(texts []string) {
	s.readDocument(texts)
	s.rowCount++
	for _, leaf := range s.leaves {
		leaf.rowCount += min(1, s.countOccurrences(leaf))
	}
}

// ComputeRelevance returns a positive number if the texts of a row match, and otherwise zero. Only its magnitude depends on the statistics.
func (s *Search) ComputeRelevance(texts []string) float64 {
	s.readDocument(texts)
	return s.scoreTerm(s.root)
}

// operatorWeights multiply the relevance of a term.
var operatorWeights = map[rune]float64{0: 1, '+': 1, '>': 2, '<': 0.5, '~': -0.5}

func (s *Search) scoreTerm(scored *term) float64 {
	const minRatio, minRelevance = 1.0001, 1e-12 // a word of every row still matches
	if len(scored.words) > 0 {
		rarity := math.Log10(max(minRatio, float64(s.rowCount)/float64(max(1, scored.rowCount))))
		return float64(s.countOccurrences(scored)) * rarity * rarity
	}
	relevance, isMatch := 0.0, false
	for _, child := range scored.children {
		score := s.scoreTerm(child)
		if child.operator == '+' && score == 0 || child.operator == '-' && score > 0 {
			return 0
		}
		relevance, isMatch = relevance+score*operatorWeights[child.operator], isMatch || score > 0 && child.operator != '~'
	}
	if !isMatch {
		return 0
	}
	return max(relevance, minRelevance)
}

func (s *Search) countOccurrences(leaf *term) (occurrenceCount int) {
	for start, first := range s.document {
		if first.isIndexed && s.startsOccurrence(leaf, s.document[start:]) {
			occurrenceCount++
		}
	}
	return occurrenceCount
}

func (s *Search) startsOccurrence(leaf *term, rest []*word) bool {
	isEqual := func(left, right *word) bool { return left.key == right.key }
	hasWord := func(words []*word, sought *word) bool {
		return slices.ContainsFunc(words, func(candidate *word) bool { return isEqual(candidate, sought) })
	}
	switch {
	case leaf.isPrefix:
		return s.vocabulary.hasPrefix(rest[0], leaf.words[0])
	case leaf.maxDistance > 0:
		return hasWord(leaf.words, rest[0]) && !slices.ContainsFunc(leaf.words, func(sought *word) bool {
			return sought.isIndexed && !hasWord(rest[:min(len(rest), leaf.maxDistance)], sought)
		})
	default:
		return len(rest) >= len(leaf.words) && slices.EqualFunc(rest[:len(leaf.words)], leaf.words, isEqual)
	}
}
