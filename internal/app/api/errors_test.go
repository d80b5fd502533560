package api

import (
	"net/http"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestFullDiskInSQLIsInsufficientStorage(t *testing.T) {
	classified := classifyError(mysql.NewSQLError(1021, "HY000", "not enough free disk space"), classSQL)
	require.Equal(t, http.StatusInsufficientStorage, classified.Status)
	require.Equal(t, 1021, classified.SQLCode)
}
