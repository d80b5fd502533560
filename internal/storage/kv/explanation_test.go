package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/disk"
)

func TestReadOfADamagedTableNamesTheRemedy(t *testing.T) {
	require.ErrorContains(t, ExplainDamage(fmt.Errorf("%w: it is truncated", disk.ErrUnreadableTable)), "meshdb repair")
	require.Equal(t, errRebuildPending, ExplainDamage(errRebuildPending))
}
