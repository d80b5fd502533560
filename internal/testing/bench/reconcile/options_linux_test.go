package reconcile

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
)

func TestValidateCoresAcceptsAHighCoreUnderAnAffinityMask(t *testing.T) {
	const coreVariable = "MESHDB_TEST_PINNED_CORE"
	if core, err := strconv.Atoi(os.Getenv(coreVariable)); err == nil {
		require.NoError(t, validateCores(t.Context(), []int{core}))
		require.ErrorContains(t, validateCores(t.Context(), []int{core, 100_000}), "core 100000 of")
		return
	}
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	lastCore := int(status.CpusAllowedList[len(status.CpusAllowedList)-1])
	arguments := cluster.PinCommand([]int{lastCore}, []string{os.Args[0], "-test.run=^" + t.Name() + "$"})
	child := exec.Command(arguments[0], arguments[1:]...)
	child.Env = append(os.Environ(), coreVariable+"="+strconv.Itoa(lastCore))
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestLaptopsShareTheirCorePool(t *testing.T) {
	options := Options{FirstCore: 8, CoreCount: 2, LaptopCorePoolSize: 3}
	assert.Equal(t, []int{8, 9}, options.ListCores(0))
	assert.Equal(t, []int{10, 11}, options.ListCores(1))
	assert.Equal(t, []int{12, 10}, options.ListCores(2))
	assert.Equal(t, []int{13, 14}, options.listLinkedServerCores(2))
	assert.Empty(t, Options{LaptopCoreCount: 2}.ListCores(1))
}
