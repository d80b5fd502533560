package mysql_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/mariadb"
	"meshdb/internal/testing/bench/sqlspeed"
	"meshdb/test/harness"
)

func TestSQLBenchmarkAnswersMatch(t *testing.T) {
	t.Parallel()
	harness.RequireProgram(t, mariadb.ServerProgram)
	result, err := sqlspeed.Run(t.Context(), sqlspeed.Options{
		Binary: binaryPath, Directory: t.TempDir(), Seed: 1, Scale: 0.01, CasePattern: regexp.MustCompile("4 tables|3 tables|clients=32"),
	})
	require.NoError(t, err)
	require.Len(t, result, 3)
	require.Contains(t, result.String(), "patient: prescriptions")
}
