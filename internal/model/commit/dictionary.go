package commit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/value"
)

// A Dictionary has at most maxDictionaryShapeCount shapes, with maxDictionaryEntryCount references and writes.
const (
	maxDictionaryShapeCount = 1 << 12
	maxDictionaryEntryCount = 1 << 16
	// maxDictionaryPairCount is the ranges of generated keys that 100 nodes have in 80 tables.
	maxDictionaryPairCount = 1 << 13
)

// Dictionary holds the frequent shapes, key ranges and words of a database, which abbreviated segments then need not define:
//
//	dictionary = stream of (count, shape..., count, pair...), stream of the words
//
// It is immutable.
type Dictionary struct {
	shapes        []shapeDefinition // most frequent first
	shapeIndexes  map[string]int    // by appendShapeKey; nil in a decoded dictionary, which cannot encode shapes
	largeIntegers []entropy.Pair
	vocabulary    *entropy.Vocabulary
}

var emptyDictionary Dictionary

func (d *Dictionary) addLargeIntegers(model *chunkModel) {
	for _, pair := range d.largeIntegers {
		model.largeIntegers.AddPair(pair)
	}
}

// DictionaryBuilder counts the shapes and words of sample commits. The zero value is empty.
type DictionaryBuilder struct {
	shapes map[string]*countedShape
	words  entropy.WordCounter
	// prefixCounts counts large integers by prefix, and largeIntegers has the second of each.
	prefixCounts  map[uint64]int
	largeIntegers []entropy.Pair
}

type countedShape struct {
	example      Operation
	layout       keyLayout
	key          string
	exampleCount int
}

// AddCommits counts the operations of commits, which are valid.
func (b *DictionaryBuilder) AddCommits(commits []Commit) {
	if b.shapes == nil {
		b.shapes, b.prefixCounts = map[string]*countedShape{}, map[uint64]int{}
	}
	var splitter keySplitter
	var key []byte
	for operation := range iterateOperations(listBodies(commits)) {
		splitter.splitKey(operation.Key)
		key = appendShapeKey(key[:0], operation, splitter.layout)
		counted := b.shapes[string(key)]
		if counted == nil {
			counted = &countedShape{layout: splitter.layout, key: string(key)}
			counted.example = Operation{Table: operation.Table, Supersedes: slices.Clone(operation.Supersedes), Writes: slices.Clone(operation.Writes)}
			b.shapes[counted.key] = counted
		}
		counted.exampleCount++
		for _, component := range splitter.values {
			b.addValue(component)
		}
		for _, write := range operation.Writes {
			b.addValue(write.Value)
		}
	}
}

func (b *DictionaryBuilder) addValue(v value.Value) {
	var fieldStorage [fieldCount]digitField
	switch {
	case v[0] == value.TagText && len(findDigitFields(&fieldStorage, v.GetPayload())) == 0:
		if texts := []string{string(v.GetPayload())}; separatePunctuation(texts, maxChunkBytes) {
			b.words.AddText(texts[0])
		}
	case v[0] == value.TagInteger && v.GetInteger() >= minLargeInteger:
		pair := splitLargeInteger(v.GetInteger())
		if b.prefixCounts[pair.Prefix]++; b.prefixCounts[pair.Prefix] == 2 && len(b.largeIntegers) < maxDictionaryPairCount {
			b.largeIntegers = append(b.largeIntegers, pair)
		}
	}
}

// Build returns a dictionary of what has occurred more than once, and its encoding. It invalidates b.
func (b *DictionaryBuilder) Build() (*Dictionary, []byte, error) {
	ranked := slices.SortedFunc(maps.Values(b.shapes), func(left, right *countedShape) int {
		return cmp.Or(cmp.Compare(right.exampleCount, left.exampleCount), cmp.Compare(left.key, right.key))
	})
	indexes, entryCount := map[string]int{}, 0
	for index, counted := range ranked {
		entryCount += len(counted.example.Supersedes) + len(counted.example.Writes)
		if counted.exampleCount == 1 || index == maxDictionaryShapeCount || entryCount > maxDictionaryEntryCount {
			break
		}
		indexes[counted.key] = index
	}
	var model shapeModel
	writer := entropy.NewWriter()
	writer.WriteCount(new(entropy.Series), len(indexes))
	for _, counted := range ranked[:len(indexes)] {
		model.writeDefinition(writer, &counted.example, counted.layout)
	}
	var pairs entropy.PairSeries
	writer.WriteCount(new(entropy.Series), len(b.largeIntegers))
	for _, pair := range b.largeIntegers {
		writer.WritePair(&pairs, pair)
	}
	encoded := b.words.AppendVocabulary(writer.Finish(nil))
	result, err := DecodeDictionary(encoded)
	if err == nil {
		result.shapeIndexes = indexes
	}
	return result, encoded, err
}

// DecodeDictionary decodes the encoding that DictionaryBuilder.Build returns. The result does not alias it.
func DecodeDictionary(encoded []byte) (*Dictionary, error) {
	// A shape takes at most 7 integers, and an entry or a pair 3.
	const integerLimit = 2 + 7*maxDictionaryShapeCount + 3*(maxDictionaryEntryCount+maxDictionaryPairCount)
	var model shapeModel
	input, entryLimit := wire.NewReader(encoded), maxDictionaryEntryCount
	reader := entropy.NewReader(&input, integerLimit, 0)
	shapes := make([]shapeDefinition, reader.ReadCount(new(entropy.Series), maxDictionaryShapeCount))
	for index := 0; index < len(shapes) && !reader.HasFailed(); index++ {
		shapes[index] = model.readDefinition(reader, entryLimit)
		operation := &shapes[index].operation
		if entryLimit -= len(operation.Supersedes) + len(operation.Writes); entryLimit < 0 || len(operation.Writes) == 0 {
			reader.Fail()
		}
	}
	var pairs entropy.PairSeries
	largeIntegers := make([]entropy.Pair, reader.ReadCount(new(entropy.Series), maxDictionaryPairCount))
	for index := range largeIntegers {
		largeIntegers[index] = reader.ReadPair(&pairs)
	}
	vocabulary, err := entropy.ReadVocabulary(&input)
	if err = cmp.Or(reader.Finish(), err, input.Finish()); err != nil {
		return nil, fmt.Errorf("dictionary: %w", err)
	}
	return &Dictionary{shapes: shapes, largeIntegers: largeIntegers, vocabulary: vocabulary}, nil
}
