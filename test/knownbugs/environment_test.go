package knownbugs

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/test/harness"
)

// prepareEnvironment returns the environment of the script at path. A script needs each release, program or mount that its text names, and
// format 3 if it imports the module releases.
func prepareEnvironment(t *testing.T, path string) []string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	script, environment := string(content), append(os.Environ(), "PYTHONPATH=testdata/lib")
	if regexp.MustCompile("strace|unshare|mount_small_disk").MatchString(script) && os.Geteuid() != 0 {
		t.Skip("the script needs root")
	} else if strings.Contains(script, "strace") {
		harness.RequireProgram(t, "strace")
	}
	if strings.Contains(script, "from releases import") {
		script += "MESHDB_FORMAT_3"
	}
	for format := 1; format <= harness.ReleaseCount; format++ {
		if variable := fmt.Sprint("MESHDB_FORMAT_", format); strings.Contains(script, variable) && os.Getenv(variable) == "" {
			environment = append(environment, variable+"="+harness.BuildRelease(t, format))
		}
	}
	return environment
}
