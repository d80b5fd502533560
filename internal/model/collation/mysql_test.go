package collation

import (
	"archive/zip"
	"bytes"
	"database/sql"
	"encoding/binary"
	"encoding/json"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	_ "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

var writesArchive = flag.Bool("write-weights", false, "replace weights.zip, which changes the storage format")

// referenceServer is a MySQL 8 server. It is only read.
type referenceServer struct {
	*sql.DB
	t *testing.T
}

func connectReference(t *testing.T) referenceServer {
	address := os.Getenv("MESHDB_MYSQL_DSN")
	if address == "" {
		t.Skip("set MESHDB_MYSQL_DSN to the data source name of a MySQL 8 server")
	}
	pool, err := sql.Open("mysql", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pool.Close()) })
	return referenceServer{pool, t}
}

func (s referenceServer) queryColumn(query string, arguments ...any) (values []string) {
	rows, err := s.Query(query, arguments...)
	require.NoError(s.t, err)
	for rows.Next() {
		var text string
		require.NoError(s.t, rows.Scan(&text))
		values = append(values, text)
	}
	require.NoError(s.t, rows.Err())
	require.NoError(s.t, rows.Close())
	return values
}

func (s referenceServer) listTableNames() []string {
	return s.queryColumn(`SELECT collation_name FROM information_schema.collations WHERE collation_name = 'latin1_german2_ci' OR
		character_set_name = 'utf8mb4' AND id BETWEEN 224 AND 308 ORDER BY id`)
}

func (s referenceServer) queryWeights(name string, texts []string) (weights []weightString) {
	characterSet, _, _ := strings.Cut(name, "_")
	for chunk := range slices.Chunk(texts, 100_000) {
		document, err := json.Marshal(chunk)
		require.NoError(s.t, err)
		for _, data := range s.queryColumn("SELECT WEIGHT_STRING(CONVERT(s USING "+characterSet+") COLLATE "+name+`, 1024, 0, 0)
			FROM JSON_TABLE(?, '$[*]' COLUMNS (s VARCHAR(40) CHARACTER SET utf8mb4 PATH '$')) texts`, string(document)) {
			decoded := make(weightString, len(data)/2)
			for index := range decoded {
				decoded[index] = uint16(data[2*index])<<8 | uint16(data[2*index+1])
			}
			if characterSet == "latin1" { // its weights are bytes, including zero
				decoded = nil
				for _, weight := range []byte(data) {
					decoded = append(decoded, uint16(weight)+1)
				}
			}
			weights = append(weights, concatenateWeights(decoded))
		}
	}
	return weights
}

// concatenateWeights joins parts level by level, and omits trailing empty levels.
func concatenateWeights(parts ...weightString) (joined weightString) {
	const maxLevelCount = 4
	for level := range maxLevelCount {
		for _, part := range parts {
			joined = append(joined, part.getLevel(level)...)
		}
		joined = append(joined, 0)
	}
	for len(joined) > 0 && joined[len(joined)-1] == 0 {
		joined = joined[:len(joined)-1]
	}
	return joined
}

func listCharacters(first, last rune) (texts []string) {
	for character := first; character <= last; character++ {
		texts = append(texts, string(character))
	}
	return texts
}

func listPairs(firsts, seconds []string) (texts []string) {
	for _, first := range firsts {
		for _, second := range seconds {
			texts = append(texts, first+second)
		}
	}
	return texts
}

var (
	latinLetters   = slices.Concat(listCharacters('A', 'Z'), listCharacters('a', 'z'), []string{"Ž", "ž", "·"})
	combiningMarks = listCharacters(0x300, 0x36f)
	kanaMarks      = strings.Split("ーゝゞヽヾ\u3099\u309a", "")
	kana           = slices.Concat(listCharacters(0x3031, 0x30ff), listCharacters(0x31f0, 0x31ff), listCharacters(0xff66, 0xff9f))
)

// findContractions probes pairs of a letter or kana with a letter or mark, triples of letters, and each extension of a contraction.
func (s referenceServer) findContractions(name string, characterWeights []weightString) map[string]weightString {
	contractions := map[string]weightString{}
	probe := func(texts []string) (found []string) {
		for index, actual := range s.queryWeights(name, texts) {
			var parts []weightString
			for characters := []rune(texts[index]); len(characters) > 0; {
				weights, length := characterWeights[characters[0]], 1
				for end := 2; end <= len(characters); end++ {
					if contracted, isContraction := contractions[string(characters[:end])]; isContraction {
						weights, length = contracted, end
					}
				}
				parts, characters = append(parts, weights), characters[length:]
			}
			if !slices.Equal(actual, concatenateWeights(parts...)) {
				contractions[texts[index]], found = actual, append(found, texts[index])
			}
		}
		return found
	}
	letterPairs, suffixes := listPairs(latinLetters, latinLetters), slices.Concat(latinLetters, combiningMarks, kanaMarks)
	bases := slices.DeleteFunc(slices.Concat(listCharacters('A', 0x52f), kana), func(text string) bool {
		return slices.Contains(combiningMarks, text) || slices.Contains(kanaMarks, text)
	})
	pairs := probe(listPairs(bases, suffixes))
	triples := probe(slices.Concat(listPairs(pairs, suffixes), listPairs(letterPairs, slices.Concat(latinLetters, []string{"\u030c"}))))
	probe(listPairs(triples, suffixes))
	return contractions
}

// findRuns omits the characters that have the same weights in parent, which can be nil.
func findRuns(characterWeights, parent []weightString) (runs []run) {
	for character, weights := range characterWeights {
		if parent != nil && slices.Equal(weights, parent[character]) || len(runs) > 0 && runs[len(runs)-1].addCharacter(rune(character), weights) {
			continue
		}
		runs = append(runs, run{rune(character), 1, -1, weights})
	}
	return runs
}

func (r *run) addCharacter(character rune, weights weightString) bool {
	if character != r.first+r.count || len(weights) != len(r.weights) {
		return false
	}
	stepIndex := -1
	for index, weight := range weights {
		if weight == r.weights[index] {
			continue
		} else if stepIndex >= 0 || rune(weight) != rune(r.weights[index])+r.count {
			return false
		}
		stepIndex = index
	}
	if r.count > 1 && stepIndex != r.stepIndex {
		return false
	}
	r.count, r.stepIndex = r.count+1, stepIndex
	return true
}

// encodeTable is the inverse of loadTable.
func encodeTable(encoded table) (data []byte) {
	writeInteger := func(number int) { data = binary.AppendVarint(data, int64(number)) }
	previousWeight, previousEnd := 0, rune(0)
	writeWeights := func(weights weightString) {
		writeInteger(len(weights))
		for index, weight := range weights {
			if index == 0 {
				writeInteger(int(weight) - previousWeight)
				previousWeight = int(weight)
			} else {
				writeInteger(int(weight))
			}
		}
	}
	writeInteger(len(encoded.runs))
	for _, next := range encoded.runs {
		writeInteger(int(next.first - previousEnd))
		writeInteger(int(next.count))
		writeInteger(next.stepIndex)
		writeWeights(next.weights)
		previousEnd = next.first + next.count
	}
	writeInteger(len(encoded.contractions))
	for _, contraction := range slices.Sorted(maps.Keys(encoded.contractions)) {
		writeInteger(utf8.RuneCountInString(contraction))
		for _, character := range contraction {
			writeInteger(int(character))
		}
		writeWeights(encoded.contractions[contraction])
	}
	return data
}

func TestWriteWeights(t *testing.T) {
	if !*writesArchive {
		t.Skip("needs -write-weights")
	}
	server, characters, output := connectReference(t), listCharacters(0, unicode.MaxRune), new(bytes.Buffer)
	archive, names, parents := zip.NewWriter(output), server.listTableNames(), map[string][]weightString{}
	for _, name := range names {
		weights := server.queryWeights(name, characters)
		if slices.ContainsFunc(names, func(other string) bool { return getParentName(other) == name }) {
			parents[name] = weights
		}
		file, err := archive.Create(name)
		require.NoError(t, err)
		_, err = file.Write(encodeTable(table{runs: findRuns(weights, parents[getParentName(name)]), contractions: server.findContractions(name, weights)}))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	require.NoError(t, os.WriteFile("weights.zip", output.Bytes(), 0o644))
}

// generateTexts returns short texts with many expansions, ignorable characters, spaces and contractions.
func generateTexts(c *Collator, count int) []string {
	random := rand.New(rand.NewPCG(1, 2))
	alphabets := [][]string{
		strings.Split("sSßaAeEäæﬁfié\u0301\u00ad\x01\t  \u00a0-_", ""), strings.Split("cChHdDzZžsSaAlLjJnNy ", ""), listCharacters(0, 0x24f),
		strings.Split("かカがゝゞーァｶ中文한ᄒ😀😁ийИ\u0306", ""), listCharacters(0x250, 0x3400), kana,
		append(slices.Sorted(maps.Keys(c.contractions)), "a", "ー"),
	}
	texts := make([]string, count)
	for index := range texts {
		alphabet := alphabets[random.IntN(len(alphabets))]
		for range random.IntN(6) {
			texts[index] += alphabet[random.IntN(len(alphabet))]
		}
	}
	return texts
}

func listWeights(c *Collator, text string) weightString {
	var parts []weightString
	for text != "" {
		var weights weightString
		weights, text = cutWeights(c, new(weightBuffer), text)
		parts = append(parts, weights)
	}
	return concatenateWeights(parts...)
}

// misplacedMarkPattern matches a length or iteration mark that starts a text or follows another mark. Its weights in MySQL's Japanese
// collations depend on a context that no contraction expresses.
var misplacedMarkPattern = regexp.MustCompile("(^|[ーゝゞヽヾ\u3099\u309a])[ーゝゞヽヾ]")

// rareKanaPattern matches a mark after a halfwidth or Ainu kana. MySQL gives the pair a fourth level only if the text has other kana.
var rareKanaPattern = regexp.MustCompile("[\u31f0-\u31ff\uff66-\uff9f][ーゝゞヽヾ]")

func TestWeightsMatchMySQL(t *testing.T) {
	server := connectReference(t)
	for _, name := range server.listTableNames() {
		collator := FindCollator(name)
		texts, mismatchCount := append(generateTexts(collator, 50_000), listCharacters(0, 0xffff)...), 0
		texts = slices.DeleteFunc(texts, func(text string) bool {
			return strings.Contains(name, "_ja_") && misplacedMarkPattern.MatchString(text) ||
				strings.HasSuffix(name, "_ks") && rareKanaPattern.MatchString(text)
		})
		for index, expected := range server.queryWeights(name, texts) {
			if actual := listWeights(collator, texts[index]); !slices.Equal(expected, actual) {
				if mismatchCount++; mismatchCount <= 3 {
					t.Errorf("%s gives %+q the weights %x, expected %x", name, texts[index], actual, expected)
				}
			}
		}
	}
}
