package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/test/harness"
)

const (
	// The test runs this command itself, on free ports instead of the default ones.
	documentedServeCommand = "meshdb serve --data clinic 2> clinic.log &"
	documentedSyncAddress  = "127.0.0.1:7470"
)

var (
	consoleBlockPattern = regexp.MustCompile("(?s)```console(\n.*?)```")
	// commandPattern matches a command, which continues over lines inside double quotes, and its output.
	commandPattern = regexp.MustCompile(`(?s)^((?:[^"\n]|"[^"]*")*)\n?(.*)$`)
	// idPattern matches the ID of a commit or a conflict.
	idPattern = regexp.MustCompile(`\b[0-9a-f]{16}-\d+|\b[0-9a-f]{24}\b`)
	// varyingPattern matches times, byte counts and the padding of columns.
	varyingPattern = regexp.MustCompile(`\d{4}-\d\d-\d\d \d\d:\d\d:\d\d(\.\d{6})?[+-]\d\d:\d\d|[\d.]+ k?B| +`)
)

func TestReadmeTranscript(t *testing.T)   { runTranscript(t, "../../README.md") }
func TestTutorialTranscript(t *testing.T) { runTranscript(t, "../../docs/tutorial.md") }

// runTranscript runs the commands of a page's console blocks, and requires the output that the page shows. An ID
// in a command stands for the one that an earlier output had in its position.
func runTranscript(t *testing.T, path string) {
	shell := harness.RequireProgram(t, "sh")
	clinic := newCluster(t).addNode("clinic")
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	blocks := consoleBlockPattern.FindAllStringSubmatch(strings.ReplaceAll(string(page), documentedSyncAddress, clinic.SyncAddress), -1)
	require.NotEmpty(t, blocks)

	actualIDs := map[string]string{}
	for _, block := range blocks {
		for _, step := range strings.Split(block[1], "\n$ ")[1:] {
			parts := commandPattern.FindStringSubmatch(step)
			script, expected := idPattern.ReplaceAllStringFunc(parts[1], func(id string) string { return actualIDs[id] }), parts[2]
			if script == documentedServeCommand {
				clinic.start()
				continue
			}
			command := exec.CommandContext(clinic.ctx, shell, "-c", `meshdb() { "$0" "$@"; }; `+script, binaryPath)
			command.Dir = filepath.Dir(clinic.Directory)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s\n%s", script, output)
			require.Equal(t, removeVaryingText(expected), removeVaryingText(string(output)), "%s\n%s", script, output)
			printedIDs := idPattern.FindAllString(string(output), -1)
			for index, id := range idPattern.FindAllString(expected, -1) {
				actualIDs[id] = printedIDs[index]
			}
		}
	}
}

func removeVaryingText(output string) string {
	return strings.TrimSpace(varyingPattern.ReplaceAllString(idPattern.ReplaceAllString(output, "ID"), ""))
}
