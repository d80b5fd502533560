package oracle

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/workload"
)

func TestBuildMergesStreams(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"manifest.json": `{"streams": {"fleet": {"transactions": 4}, "laptop": {"transactions": 2}}, "tables": [
			{"name": "patients", "columns": [{"name": "id", "kind": "primary_key"}, {"name": "chart", "kind": "unique"}, {"name": "note"}]},
			{"name": "doses", "columns": [{"name": "id", "kind": "primary_key"}, {"name": "patient", "references": "patients"}]}]}`,
		"patients.csv": "id,chart,note\n1,A,base\n2,B,base\n3,C,base\n4,D,base\n",
		"doses.csv":    "id,patient\n",
		"laptop.jsonl": `[{"op":"update","table":"patients","id":"1","values":{"note":"laptop"}}, {"op":"update","table":"patients","id":"2","values":{"note":"laptop"}},
			{"op":"update","table":"patients","id":"3","values":{"note":"laptop"}}, {"op":"update","table":"patients","id":"4","values":{"note":"base"}}]
			[{"op":"insert","table":"doses","id":"1","values":{"patient":"3"}}, {"op":"insert","table":"patients","id":"5","values":{"chart":"E","note":null}}]`,
		"fleet.jsonl": `[{"op":"update","table":"patients","id":"1","values":{"note":"early"}}]
			[{"op":"delete","table":"patients","id":"3"}, {"op":"delete","table":"patients","id":"4"}]
			[{"op":"update","table":"patients","id":"2","values":{"note":"late"}}]
			[{"op":"insert","table":"patients","id":"6","values":{"chart":"E","note":"new"}}]`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	source, err := workload.Open(directory)
	require.NoError(t, err)
	expectation, err := Build(source)
	require.NoError(t, err)

	patients, doses := expectation.Tables[0], expectation.Tables[1]
	assert.ElementsMatch(t, []uint64{
		hashRow([]string{"1", "A", "laptop"}), hashRow([]string{"2", "B", "late"}),
		hashRow([]string{"5", "E", ""}), hashRow([]string{"6", "E", "new"}),
	}, patients.RowHashes)
	// The laptop's update of patient 4 changed nothing, so the deletion meets no write.
	assert.ElementsMatch(t, []Conflict{
		{Kind: "update", Key: "1", Column: "note", Values: []string{"laptop", "early"}}, {Kind: "update", Key: "2", Column: "note", Values: []string{"laptop", "late"}},
		{Kind: "delete", Key: "3"}, {Kind: "unique", Key: "5"}, {Kind: "unique", Key: "6"},
	}, patients.Conflicts)
	assert.Equal(t, []Conflict{{Kind: "foreign_key", Key: "1"}}, doses.Conflicts)
}

func TestClinicWorkloadHasEveryConflictKind(t *testing.T) {
	source, err := workload.GenerateClinic(t.TempDir(), workload.ClinicOptions{
		Seed: 1, Scale: 0.01, Backlog: 10_000, LaptopBacklog: 1000, LaptopCount: 2,
	})
	require.NoError(t, err)
	expectation, err := Build(source)
	require.NoError(t, err)
	counts := expectation.CountConflicts()
	for _, kind := range []string{"update", "delete", "foreign_key", "unique", "check"} {
		assert.Positive(t, counts[kind], kind)
	}
}
