package expression

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// corpusPath holds what every node of one semantics version must compute and store. A changed result needs a new version and
// so a new file. Add cases, but never rewrite a result of a released version.
var corpusPath = fmt.Sprint("testdata/semantics_", commit.SemanticsVersion)

func TestStoredResultsAndKeysMatchSemanticsVersion(t *testing.T) {
	datadriven.RunTest(t, corpusPath, func(t *testing.T, data *datadriven.TestData) string {
		if data.Cmd == "digest" {
			content, err := os.ReadFile(data.Input)
			require.NoError(t, err)
			return fmt.Sprintf("%x", sha256.Sum256(content))
		}
		var output strings.Builder
		lines := strings.Split(data.Input, "\n")
		resultType := value.MustParseType(lines[0])
		for _, text := range lines[1:] {
			program, values, positions, err := compileForTest(t, text, resultType)
			require.NoError(t, err, text)
			if result, err := program.Compute(t.Context(), values, positions); err != nil {
				fmt.Fprintf(&output, "%s: error\n", text)
			} else if data.Cmd == "keys" {
				fmt.Fprintf(&output, "%s: %x %x\n", text, []byte(result), resultType.AppendKey(nil, result))
			} else {
				fmt.Fprintf(&output, "%s: %q\n", text, result.String())
			}
		}
		return output.String()
	})
}

func TestCorpusCallsEveryAllowedFunction(t *testing.T) {
	corpus, err := os.ReadFile(corpusPath)
	require.NoError(t, err)
	require.Empty(t, slices.DeleteFunc(slices.Concat(pureFunctions, dateFunctions), func(name string) bool {
		return regexp.MustCompile(`\b` + name + `\(`).Match(corpus)
	}))
}
