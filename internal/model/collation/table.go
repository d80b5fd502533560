// Package collation compares text and encodes its keys under the collations in which a character can have several weights or
// none: MySQL's Unicode collations, and latin1_german2_ci.
//
// The weights are in weights.zip, and are part of the storage format. TestWeightsMatchMySQL compares them with a server's.
package collation

import (
	"archive/zip"
	"cmp"
	_ "embed" // for archiveData
	"encoding/binary"
	"io/fs"
	"slices"
	"strings"
	"sync"
)

//go:embed weights.zip
var archiveData string

var getArchive = sync.OnceValue(func() *zip.Reader {
	archive, err := zip.NewReader(strings.NewReader(archiveData), int64(len(archiveData)))
	if err != nil {
		panic(err)
	}
	return archive
})

// weightString holds the weights of each level, such as letters, accents and case, with a zero between two levels.
type weightString []uint16

func (w weightString) getLevel(level int) weightString {
	for ; ; level-- {
		end := slices.Index(w, 0)
		switch {
		case end < 0 && level > 0:
			return nil
		case end < 0:
			return w
		case level == 0:
			return w[:end]
		}
		w = w[end+1:]
	}
}

// run gives the weights of consecutive characters. From each to the next, the weight at stepIndex grows by one, unless that is -1.
type run struct {
	first, count rune
	stepIndex    int
	weights      weightString
}

// table holds the weights of one collation, or those that differ from its parent's.
type table struct {
	parent *table
	runs   []run // sorted
	// contractions holds the sequences that do not have the weights of their characters, such as Czech "ch".
	contractions map[string]weightString
}

// getTableName returns the name of the collation whose table collationName uses. The Unicode character sets share theirs.
func getTableName(collationName string) string {
	if characterSet, suffix, _ := strings.Cut(collationName, "_"); strings.HasPrefix(characterSet, "utf") {
		return "utf8mb4_" + suffix
	}
	return collationName
}

// getParentName returns the collation that tableName adapts to a language, or "".
func getParentName(tableName string) string {
	parentName := "utf8mb4_unicode_ci"
	if _, sensitivity, isVersion9 := strings.Cut(tableName, "_0900_"); isVersion9 {
		parentName = "utf8mb4_0900_" + sensitivity
	}
	if withoutKana, isKanaSensitive := strings.CutSuffix(tableName, "_ks"); isKanaSensitive {
		return withoutKana
	} else if tableName == parentName || tableName == "utf8mb4_unicode_520_ci" || tableName == "latin1_german2_ci" {
		return ""
	}
	return parentName
}

// loadTable decodes a file of the archive, which consists of signed varints: the runs, then the contractions, each after their
// count. A run starts with its distance from the previous one, and its first weight is relative to that of the previous one.
func loadTable(tableName string) *table {
	data, err := fs.ReadFile(getArchive(), tableName)
	if err != nil {
		panic(err)
	}
	readInteger := func() int {
		number, length := binary.Varint(data)
		data = data[length:]
		return int(number)
	}
	var previousWeight uint16
	readWeights := func() weightString {
		weights := make(weightString, readInteger())
		for index := range weights {
			weights[index] = uint16(readInteger())
		}
		if len(weights) > 0 {
			weights[0] += previousWeight
			previousWeight = weights[0]
		}
		return weights
	}
	loaded, previousEnd := &table{runs: make([]run, readInteger()), contractions: map[string]weightString{}}, rune(0)
	for index := range loaded.runs {
		next := run{previousEnd + rune(readInteger()), rune(readInteger()), readInteger(), readWeights()}
		loaded.runs[index], previousEnd = next, next.first+next.count
	}
	for range readInteger() {
		characters := make([]rune, readInteger())
		for index := range characters {
			characters[index] = rune(readInteger())
		}
		loaded.contractions[string(characters)] = readWeights()
	}
	if parentName := getParentName(tableName); parentName != "" {
		loaded.parent = FindCollator(parentName).table
	}
	return loaded
}

// appendWeights appends the weightString of character.
func (t *table) appendWeights(buffer weightString, character rune) weightString {
	for ; t != nil; t = t.parent {
		index, _ := slices.BinarySearchFunc(t.runs, character, func(r run, character rune) int { return cmp.Compare(r.first+r.count-1, character) })
		if index == len(t.runs) || t.runs[index].first > character {
			continue
		}
		found, start := &t.runs[index], len(buffer)
		if buffer = append(buffer, found.weights...); found.stepIndex >= 0 {
			buffer[start+found.stepIndex] += uint16(character - found.first)
		}
		break
	}
	return buffer
}
