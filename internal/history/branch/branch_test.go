package branch

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

var ctx = context.Background()

// testManager is a Manager whose methods must succeed.
type testManager struct {
	*Manager
	t testing.TB
}

func openTestManager(t testing.TB, node *storetest.Node) testManager {
	manager, err := OpenManager(node.Store, "branches")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, manager.Close()) })
	return testManager{manager, t}
}

func (m testManager) create(name string) {
	m.t.Helper()
	_, err := m.Create(ctx, name)
	require.NoError(m.t, err)
}

func (m testManager) useBranch(name string, use func(*storetest.Node)) {
	m.t.Helper()
	handle, err := m.Acquire(name)
	require.NoError(m.t, err)
	defer handle.Release()
	use(storetest.WrapStore(m.t, handle.GetStore()))
}

func (m testManager) setPhone(name string, patient int, phone string) {
	m.useBranch(name, func(branch *storetest.Node) { ht.Update(branch, "patients", patient, "phone", phone) })
}

func (m testManager) listRows(name, table string) (rows []string) {
	m.useBranch(name, func(branch *storetest.Node) { rows = branch.ListRows(table) })
	return rows
}

func (m testManager) merge(name string) history.CommitResult {
	m.t.Helper()
	result, err := m.Merge(ctx, name, history.CommitOptions{})
	require.NoError(m.t, err)
	return result
}

func (m testManager) refresh(name string) Info {
	m.t.Helper()
	info, err := m.Refresh(ctx, name)
	require.NoError(m.t, err)
	return info
}

func (m testManager) listFiles() []string {
	names, err := m.directory.fileSystem.List(m.directory.path)
	require.NoError(m.t, err)
	return names
}

func TestBranchIsPrivateAndDurable(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	manager, before := openTestManager(t, clinic), clinic.GetDigest()
	manager.create("Audit")
	manager.setPhone("audit", 1, "branch")
	require.Equal(t, before, clinic.GetDigest())
	ht.Update(clinic, "patients", 2, "phone", "node")
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"1|Ada|111|A", "2|Ben|node|B"}, laptop.ListRows("patients"))
	require.NoError(t, manager.Backup(ctx, "backup"))

	recovered := storetest.OpenNode(t, "clinic", clinic.CopyDisk())
	for _, path := range []string{"branches", "backup"} {
		reopened, err := OpenManager(recovered.Store, path)
		require.NoError(t, err)
		require.Equal(t, []string{"1|Ada|branch|A", "2|Ben|222|B"}, testManager{reopened, t}.listRows("AUDIT", "patients"))
		infos, err := reopened.List()
		require.NoError(t, err)
		require.Equal(t, []Info{{Name: "Audit", BaseTime: infos[0].BaseTime, Base: before.Heads, UnmergedCommitCount: 1}}, infos)
		require.NoError(t, reopened.Close())
	}
}

func TestNamesAreValidated(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	manager := openTestManager(t, clinic)
	for _, name := range []string{"", ".", "..", "../store", "a/b", `a\b`, "a b", "a@b", "-a", "é", "a\n", strings.Repeat("a", maxNameLength+1)} {
		_, err := manager.Create(ctx, name)
		require.ErrorIs(t, err, history.ErrInvalidInput, name)
		_, err = manager.Acquire(name)
		require.ErrorIs(t, err, history.ErrNotFound, name)
	}
	require.Empty(t, manager.listFiles())
	manager.create("q1-2027.v2")
	_, err := manager.Create(ctx, "Q1-2027.V2")
	require.ErrorIs(t, err, history.ErrRefused)
	_, err = manager.Merge(ctx, "absent", history.CommitOptions{})
	require.ErrorIs(t, err, history.ErrNotFound)
	require.ErrorIs(t, manager.Delete(ctx, "absent", true), history.ErrNotFound)
}

func TestDeleteNeedsConfirmationForUnmergedChanges(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	manager := openTestManager(t, clinic)
	for _, name := range []string{"merged", "discarded", "undone"} {
		manager.create(name)
		manager.setPhone(name, 1, name)
		require.ErrorIs(t, manager.Delete(ctx, name, false), history.ErrRefused)
	}
	manager.merge("merged")
	manager.setPhone("undone", 1, "111")
	require.NoError(t, manager.Delete(ctx, "merged", false))
	require.ErrorIs(t, manager.Delete(ctx, "undone", false), history.ErrRefused, "a change that the branch has undone is still a write")
	require.NoError(t, manager.Delete(ctx, "undone", true))
	require.NoError(t, manager.Delete(ctx, "discarded", true))
	require.Empty(t, manager.listFiles())

	manager.create("merged")
	manager.setPhone("merged", 2, "new branch, old name")
	require.Equal(t, 1, manager.merge("merged").RowCount)
}

func TestHandleBlocksDeleteAndRefresh(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	manager := openTestManager(t, clinic)
	manager.create("work")
	handle, err := manager.Acquire("work")
	require.NoError(t, err)
	manager.handleTimeout = time.Millisecond
	_, err = manager.Refresh(ctx, "work")
	require.ErrorIs(t, err, history.ErrRefused)
	require.ErrorContains(t, manager.Delete(ctx, "work", true), "in use")

	manager.handleTimeout = time.Hour
	deleted := make(chan error)
	go func() { deleted <- manager.Delete(ctx, "work", true) }()
	ht.Update(storetest.WrapStore(t, handle.GetStore()), "patients", 1, "phone", "still open")
	handle.Release()
	handle.Release()
	require.NoError(t, <-deleted)
}

func TestConcurrentUseLosesNoWrite(t *testing.T) {
	clinic, _ := ht.NewClinic(t, func(options *store.Options) { options.Random = nil })
	manager := openTestManager(t, clinic)
	manager.handleTimeout = time.Hour
	const branchCount, rowCount = maxIdleBranchCount + 3, 12
	var workers sync.WaitGroup
	for index := range branchCount {
		name := fmt.Sprint("b", index)
		manager.create(name)
		workers.Go(func() {
			for row := range rowCount {
				manager.useBranch(name, func(branch *storetest.Node) { ht.Insert(branch, "visits", 1000*(index+1)+row, 1, name) })
			}
		})
		workers.Go(func() {
			manager.refresh(name)
			manager.merge(name)
			manager.refresh(name)
		})
	}
	workers.Wait()
	for _, name := range manager.listNames() {
		manager.merge(name)
	}
	require.Len(t, clinic.ListRows("visits"), 2+branchCount*rowCount)
	require.Empty(t, clinic.GetDigest().Conflicts)
	require.Len(t, manager.idle, maxIdleBranchCount)
}

func TestEveryOperationIsAtomicUnderPowerLoss(t *testing.T) {
	t.Parallel()
	var recorder ht.CrashRecorder
	clinic, _ := ht.NewClinic(t, recorder.Configure, func(options *store.Options) { options.MaxGroupedRowCount, options.MaxBatchEntryCount = 1, 1 })
	manager := openTestManager(t, clinic)
	// checkCrashes calls check for each crash during action. isDone is true if the action had returned.
	checkCrashes := func(name string, action func(), check func(t *testing.T, node *storetest.Node, manager testManager, isDone bool)) {
		disks := recorder.Record(clinic, action)
		require.Greater(t, len(disks), 2)
		for index, disk := range disks {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				node := storetest.OpenNode(t, "clinic", disk)
				recovered := openTestManager(t, node)
				require.Len(t, recovered.listFiles(), 2*len(recovered.listNames()))
				check(t, node, recovered, index == len(disks)-1)
			})
		}
	}
	checkCrashes("create", func() { manager.create("work") }, func(t *testing.T, node *storetest.Node, manager testManager, isDone bool) {
		if !isDone && len(manager.listNames()) == 0 {
			manager.create("work")
		}
		require.Equal(t, node.ListRows("patients"), manager.listRows("work", "patients"))
	})

	manager.useBranch("work", func(branch *storetest.Node) { branch.Write(ht.DeletePatient) })
	ht.Update(clinic, "patients", 2, "phone", "node")
	commitCount := getCommitCount(clinic)
	requireMergedOnce := func(t *testing.T, node *storetest.Node, manager testManager) {
		manager.merge("work")
		require.Equal(t, commitCount+1, getCommitCount(node))
		require.Equal(t, []string{"2|Ben|node|B"}, node.ListRows("patients"))
		require.Empty(t, node.GetDigest().Conflicts)
	}
	checkCrashes("refresh", func() { manager.refresh("work") }, func(t *testing.T, node *storetest.Node, manager testManager, isDone bool) {
		rows := manager.listRows("work", "patients")
		require.True(t, len(rows) == 1 && (rows[0] == "2|Ben|node|B" || !isDone && rows[0] == "2|Ben|222|B"), "%s", rows)
		requireMergedOnce(t, node, manager)
	})
	checkCrashes("merge", func() { manager.merge("work") }, func(t *testing.T, node *storetest.Node, manager testManager, isDone bool) {
		require.True(t, !isDone || getCommitCount(node) > commitCount)
		requireMergedOnce(t, node, manager)
	})
	checkCrashes("delete", func() { require.NoError(t, manager.Delete(ctx, "work", false)) },
		func(t *testing.T, _ *storetest.Node, manager testManager, isDone bool) {
			if len(manager.listNames()) > 0 {
				require.False(t, isDone)
				require.Equal(t, []string{"2|Ben|node|B"}, manager.listRows("work", "patients"))
			}
		})
}

func getCommitCount(node *storetest.Node) uint64 {
	view := node.AcquireView()
	defer view.Release()
	return view.GetCommitCount()
}
