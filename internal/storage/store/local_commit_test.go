package store_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// A large commit that breaks a constraint together with one concurrent commit is refused, even if it also
// mends the break of another.
func TestLargeCommitCannotTradeOneBreakForAnother(t *testing.T) {
	beforeInstall := func() {}
	node := newClinic(t, "clinic", useMergeJobs, func(options *store.Options) { options.BeforeInstall = func() { beforeInstall() } })
	beforeInstall = func() {
		node.Write(func(writer *storetest.Writer) { writer.Insert("prescriptions", 2, 2, 1, 1) })
		unchecked := node.BeginWriter()
		unchecked.Insert("prescriptions", 3, 50, 1, 1)
		_, err := unchecked.Commit(context.Background(), store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts})
		require.NoError(t, err)
	}
	_, err := node.TryWrite(func(writer *storetest.Writer) {
		writer.Remove("patients", 2)
		writer.Insert("patients", 50, 150, "new")
		writer.Insert("patients", 51, 151, "new")
	})
	require.ErrorIs(t, err, store.ErrSerialization)
	require.Equal(t, []string{"foreign_key prescriptions 3"}, node.DescribeConflicts())
}
