package keyprefix_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store/storetest"
)

func TestExpansionRestoresEveryKindOfKey(t *testing.T) {
	const rowCount = 400
	random := rand.New(rand.NewPCG(1, 1))
	formatUUID := func(head uint64) string {
		return fmt.Sprintf("%08x-%04x-4%03x-8%03x-%012x", head>>16, uint16(head), random.IntN(1<<12), random.IntN(1<<12), random.Uint64()>>16)
	}
	generateUUID := func(int) any { return formatUUID(random.Uint64() >> 16) }
	for _, test := range []struct {
		name, keyType string
		generateKey   func(index int) any
		maxPercent    int // of the stored size
	}{
		{"random", "CHAR(36)", generateUUID, 50},
		{"collated", "CHAR(36) COLLATE utf8mb4_0900_ai_ci", generateUUID, 50},
		{"time-ordered", "CHAR(36)", func(index int) any { return formatUUID(1<<40 + uint64(index/3)) }, 70},
		{"sequential", "CHAR(36)", func(index int) any { return fmt.Sprintf("00000000-0000-4000-8000-%012x", index) }, 110},
		{"mixed", "VARCHAR(40)", func(index int) any { return fmt.Sprint(generateUUID(index), strings.Repeat("x", index%2)) }, 95},
		{"integer", "BIGINT", func(index int) any { return index }, 100},
	} {
		t.Run(test.name, func(t *testing.T) {
			server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
			server.ChangeSchema(strings.ReplaceAll(`CREATE TABLE patients (id KEYTYPE PRIMARY KEY, age INT);
				CREATE TABLE visits (id INT PRIMARY KEY, patient KEYTYPE, FOREIGN KEY (patient) REFERENCES patients (id));
				CREATE TABLE doses (patient KEYTYPE, line INT, PRIMARY KEY (patient, line), FOREIGN KEY (patient) REFERENCES patients (id));
				CREATE TABLE tags (patient KEYTYPE, line INT, PRIMARY KEY (patient, line))`, "KEYTYPE", test.keyType))
			var keys []any
			insertRows := func(writer *storetest.Writer) {
				for range rowCount / 4 {
					key := test.generateKey(len(keys))
					keys = append(keys, key)
					writer.Insert("patients", key, 0)
					writer.Insert("visits", len(keys), key)
					writer.Insert("tags", key, 1)
					writer.Insert("tags", key, 2)
				}
			}
			for range 4 {
				server.Write(insertRows)
			}
			laptop.Pull(server)
			var batches []commit.Batch
			var builder commit.DictionaryBuilder
			// Each commit also refers to rows of the one before it, which the laptop has not stored when it expands them.
			for round := range 3 {
				before := server.GetCoverage()
				server.Write(func(writer *storetest.Writer) {
					for index, position := range random.Perm(len(keys))[:rowCount] {
						switch key := keys[position]; index % 4 {
						case 0:
							writer.Update("patients", key, "age", round+1)
						case 1:
							writer.Insert("visits", -round*rowCount-index, key)
						case 2:
							writer.Insert("doses", key, round)
						default:
							writer.Remove("tags", []any{key, 2})
						}
					}
					insertRows(writer)
				})
				batches = append(batches, server.ReadMissing(before)...)
				builder.AddCommits(batches[round].Commits)
			}
			// The laptop's own rows match some names too, and a row that it has collected keeps its key.
			for index := range 4 {
				laptop.Write(insertRows)
				laptop.Write(func(writer *storetest.Writer) {
					writer.Remove("visits", index+1)
					writer.Remove("patients", keys[index])
				})
			}
			require.NoError(t, laptop.Confirm(laptop.GetCoverage()))
			laptop.CollectAll()

			dictionary, encoded, err := builder.Build()
			require.NoError(t, err)
			received, err := commit.DecodeDictionary(encoded)
			require.NoError(t, err)
			sent := []commit.Batch{{Segment: batches[0].Segment}}
			for _, batch := range batches[1:] {
				abbreviated, err := server.AbbreviateSegment(batch.Segment, dictionary)
				require.NoError(t, err)
				require.LessOrEqual(t, 100*len(abbreviated.Bodies)/len(batch.Segment.Bodies), test.maxPercent)
				sent = append(sent, commit.Batch{Segment: abbreviated, Dictionary: received})
			}
			for index, batch := range sent {
				expanded, err := laptop.StageSegment(batch)
				require.NoError(t, err)
				require.Equal(t, batches[index].Segment, expanded)
			}

			// The keys that the first expansion has loaded lack those of an ancestor that arrives on another link.
			laptop.DiscardStagedSegments()
			first, err := server.AbbreviateSegment(batches[0].Segment, dictionary)
			require.NoError(t, err)
			_, err = laptop.StageSegment(commit.Batch{Segment: first, Dictionary: received})
			require.NoError(t, err)
			_, err = laptop.Apply(t.Context(), batches[:2])
			require.NoError(t, err)
			_, err = laptop.StageSegment(sent[2])
			require.NoError(t, err)
		})
	}
}
