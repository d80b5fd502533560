package commit

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordingNamer names every UUID, and keeps them as the rows of a receiver.
type recordingNamer map[Name][]UUID

func (recordingNamer) FindTable(Field) (TableID, bool) { return 1, true }

func (n recordingNamer) MeasureNames(_ TableID, uuids []UUID) (lengths []int, _ error) {
	for _, uuid := range uuids {
		name := GetName(uuid, MaxNameBits-int(uuid[15]%32))
		n[name], lengths = []UUID{uuid}, append(lengths, name.Length)
	}
	return lengths, nil
}

func (n recordingNamer) listCandidates(_ TableID, name Name) []UUID { return n[name] }

func abbreviateCommits(t testing.TB, commits []Commit) (abbreviated *Segment, encodedDictionary []byte, rows recordingNamer) {
	var builder DictionaryBuilder
	builder.AddCommits(commits[:len(commits)/2])
	dictionary, encodedDictionary, err := builder.Build()
	require.NoError(t, err)
	rows = recordingNamer{}
	abbreviated, err = EncodeSegment(commits).Abbreviate(dictionary, rows)
	require.NoError(t, err)
	return abbreviated, encodedDictionary, rows
}

func expandSegment(abbreviated *Segment, encodedDictionary []byte, listCandidates CandidateLister) ([]Commit, error) {
	dictionary, err := DecodeDictionary(encodedDictionary)
	if err != nil {
		return nil, err
	}
	parsed, err := abbreviated.ParseAbbreviated(dictionary)
	if err != nil {
		return nil, err
	}
	return parsed.Decode(listCandidates)
}

func TestNamesResolveToTheRightRowsOrFail(t *testing.T) {
	g := newGenerator(1, 3)
	commits := g.generateClinicCommits(2000)
	abbreviated, dictionary, rows := abbreviateCommits(t, commits)
	_, err := abbreviated.Decode()
	require.ErrorIs(t, err, ErrInvalidSegment)
	for name, test := range map[string]struct {
		interval, otherCount int // every interval-th name matches otherCount other rows
		lacksRow, resolves   bool
	}{
		"unique":             {1, 0, false, true},
		"some are ambiguous": {11, 3, false, true},
		"all are ambiguous":  {1, 1, false, false},
		"row is missing":     {100, 0, true, false},
		"only a wrong row":   {100, 1, true, false},
	} {
		callCount := 0
		expanded, err := expandSegment(abbreviated, dictionary, func(_ TableID, name Name) (candidates []UUID) {
			if callCount++; callCount%test.interval != 0 {
				return rows[name]
			}
			for range test.otherCount {
				candidates = append(candidates, UUID(g.generateBytes(len(UUID{}))))
			}
			if test.lacksRow {
				return candidates
			}
			return slices.Insert(candidates, g.IntN(len(candidates)+1), rows[name]...)
		})
		if test.resolves {
			require.NoError(t, err, name)
			require.Equal(t, commits, expanded, name)
		} else {
			require.ErrorIs(t, err, ErrUnresolvedName, name)
		}
	}
}

func TestHashChainsRefuseWrongRowsThatMatchTheChecksums(t *testing.T) {
	abbreviated, encoded, rows := abbreviateCommits(t, newGenerator(1, 3).generateClinicCommits(200))
	dictionary, err := DecodeDictionary(encoded)
	require.NoError(t, err)
	parsed, err := abbreviated.ParseAbbreviated(dictionary)
	require.NoError(t, err)
	rows[parsed.ListNames()[0].Names[0]][0][15]++
	_, err = parsed.Decode(rows.listCandidates)
	require.ErrorIs(t, err, ErrUnresolvedName)
	parsed.checksums[0] = computeChecksums(parsed.ListNames())
	_, err = parsed.Decode(rows.listCandidates)
	require.ErrorContains(t, err, "hash chains")
}

func FuzzAbbreviatedSegment(f *testing.F) {
	commits := newGenerator(1, 3).generateClinicCommits(100)
	abbreviated, dictionary, rows := abbreviateCommits(f, commits)
	f.Add(abbreviated.Bodies[1:], dictionary)
	f.Fuzz(func(t *testing.T, bodies, dictionary []byte) {
		segment := &Segment{Headers: abbreviated.Headers, Bodies: append([]byte{abbreviationMarker}, bodies...)}
		if expanded, err := expandSegment(segment, dictionary, rows.listCandidates); err == nil {
			require.Equal(t, commits, expanded)
		}
	})
}

func FuzzPunctuation(f *testing.F) {
	for _, text := range []string{"", "pain.\nThe end.", "a.b", "a, b", "a .b", "é?! .", "a\x01 .", "1.5"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		texts := []string{text}
		isSeparated := separatePunctuation(texts, maxChunkBytes)
		require.Equal(t, !strings.ContainsRune(text, joinMarker), isSeparated)
		if isSeparated {
			require.Equal(t, text, string(joinPunctuation([]byte(texts[0]))))
		}
	})
}
