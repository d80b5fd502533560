package checker

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// testStep is the time between operations, which is well above maximumClockError.
const testStep = 10_000_000

type testHistory struct {
	operations []*record.Operation
	final      *record.State
}

func (h *testHistory) addOperation(operation record.Operation) *record.Operation {
	operation.Start = record.Time(testStep * (1 + len(h.operations)))
	operation.End, operation.Outcome = operation.Start+2, record.Acknowledged
	if operation.Snapshot != nil {
		operation.Snapshot.Time = operation.Start + 1
	}
	h.operations = append(h.operations, &operation)
	return &operation
}

func (h *testHistory) getOperation(id string) *record.Operation {
	return h.operations[slices.IndexFunc(h.operations, func(operation *record.Operation) bool { return operation.ID == id })]
}

func (h *testHistory) addRead(node string, counters record.Counters, patient *record.Patient) *record.Operation {
	return h.addOperation(record.Operation{ID: "read", Node: node, Kind: record.KindRead, Snapshot: newSnapshot(counters, patient)})
}

func (h *testHistory) addPhoto(finalHash string) {
	h.addOperation(record.Operation{ID: "photo", Kind: record.KindAddPhoto, Photos: map[string]string{"photo": "written"}})
	h.addOperation(record.Operation{ID: "photos", Kind: record.KindFinalPhotos, Photos: map[string]string{"photo": finalHash}})
}

// addBatch makes north import a batch and then make one write of each of kinds. It sets the final content.
func (h *testHistory) addBatch(kinds ...record.Kind) {
	contents := map[record.Kind]string{record.KindImport: "first", record.KindRewrite: "second", record.KindRevertRewrite: "first"}
	for _, kind := range append([]record.Kind{record.KindImport}, kinds...) {
		h.addOperation(record.Operation{ID: string(kind), Node: "north", Kind: kind, Batch: "b", Content: contents[kind]})
		h.final.Batches = map[string]string{"b": contents[kind]}
	}
}

func (h *testHistory) addBatchReads(node string, contents ...string) {
	for _, content := range contents {
		h.addOperation(record.Operation{ID: "batchRead", Node: node, Kind: record.KindBatchRead, Batches: map[string]string{"b": content}})
	}
}

// addReplacedDiet makes south order a diet for a row that north concurrently replaces. The final row shows shownDiet.
func (h *testHistory) addReplacedDiet(shownDiet string) {
	previous := &record.Bed{ID: "bed", Occupant: "first"}
	h.addOperation(record.Operation{ID: "second", Node: "north", Kind: record.KindReplaceOccupant, Bed: previous})
	h.addOperation(record.Operation{ID: "diet", Node: "south", Kind: record.KindOrderDiet, Bed: previous})
	h.final.Beds = []record.Bed{{ID: "bed", Occupant: "second", Diet: shownDiet}}
	h.final.Meals = map[string]record.Bed{"diet": *previous}
	h.final.Conflicts = append(h.final.Conflicts, client.Conflict{Kind: "foreign_key", Table: "meals", Key: []string{"diet"}})
}

// addListedDiet is addReplacedDiet with the correct final state.
func (h *testHistory) addListedDiet() {
	h.addReplacedDiet("")
	h.final.Conflicts = append(h.final.Conflicts, client.Conflict{Kind: "update", Table: "beds", DetailValues: []string{"diet"}})
}

func (h *testHistory) removeMealConflict() {
	h.final.Conflicts = slices.DeleteFunc(h.final.Conflicts, func(conflict client.Conflict) bool { return conflict.Table == "meals" })
}

// addRepair repairs south, whose edit is the commit "south-1".
func (h *testHistory) addRepair(lostCommit string) {
	h.getOperation("southEdit").Commit = "south-1"
	h.addOperation(record.Operation{ID: "repair", Node: "south", Kind: record.KindDiskLoss, ListsEveryLoss: true, LostCommits: []string{lostCommit}})
}

// addKnownDiskLoss makes peers show north's edit, and then east answer without it from a backup.
func (h *testHistory) addKnownDiskLoss(peers ...string) {
	for _, peer := range peers {
		h.addRead(peer, h.final.Counters, nil)
	}
	h.addOperation(record.Operation{ID: "loss", Node: "east", Kind: record.KindDiskLoss, IsKnownToNode: true})
	h.addRead("east", record.Counters{}, nil)
}

// loseSouthEdit removes south's edit from the final state.
func (h *testHistory) loseSouthEdit() {
	delete(h.final.Counters, "s")
	delete(h.final.Mirrors, "s")
	h.final.Conflicts = nil
}

func newSnapshot(counters record.Counters, patient *record.Patient) *record.Snapshot {
	return &record.Snapshot{Counters: counters, Mirrors: maps.Clone(counters), Patient: patient}
}

func newPatient(id int64, phone string) *record.Patient {
	return &record.Patient{ID: id, Chart: phone, Cells: map[string]string{"phone": phone}}
}

// newTestHistory returns a correct history. North and south edit patient 1 concurrently, and west deletes
// patient 2 after it has seen north's edit.
func newTestHistory() *testHistory {
	h := &testHistory{final: &record.State{
		Counters: record.Counters{"n": 1, "s": 1, "w": 1}, Mirrors: record.Counters{"n": 1, "s": 1, "w": 1},
		Patients:      map[int64]*record.Patient{1: newPatient(1, "northEdit")},
		Prescriptions: map[string]int64{},
		Conflicts: []client.Conflict{{
			Kind: "update", Table: "patients", Column: "phone", Key: []string{"1"}, DetailValues: []string{"northEdit", "southEdit"},
		}},
	}}
	for _, node := range []string{"north", "south"} {
		h.addOperation(record.Operation{
			ID: node + "Edit", Node: node, Kind: record.KindEdit, Session: node[:1], Sequence: 1, PatientID: 1, Column: "phone",
			Snapshot: newSnapshot(record.Counters{}, newPatient(1, "")),
		})
	}
	h.addOperation(record.Operation{
		ID: "deletion", Node: "west", Kind: record.KindDelete, Session: "w", Sequence: 1, PatientID: 2,
		Snapshot: newSnapshot(record.Counters{"n": 1}, newPatient(2, "")),
	})
	return h
}

func TestCheck(t *testing.T) {
	for _, test := range []struct {
		name     string
		modify   func(*testHistory)
		expected []Promise
	}{
		{"correct history", func(*testHistory) {}, nil},

		{"acknowledged edit is lost", (*testHistory).loseSouthEdit, []Promise{Durability}},
		{"unanswered edit may be lost", func(h *testHistory) {
			h.getOperation("southEdit").Outcome = record.Unanswered
			h.loseSouthEdit()
		}, nil},
		{"edit is lost with the only disk that held it", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "loss", Node: "south", Kind: record.KindDiskLoss})
			h.loseSouthEdit()
		}, nil},
		{"edit is lost although the backup held it", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "loss", Node: "south", Kind: record.KindDiskLoss, BackupTime: 3 * testStep})
			h.loseSouthEdit()
		}, []Promise{Durability}},
		{"edit is lost although another node showed it", func(h *testHistory) {
			h.addRead("east", record.Counters{"s": 1}, nil)
			h.addOperation(record.Operation{ID: "loss", Node: "south", Kind: record.KindDiskLoss})
			h.loseSouthEdit()
		}, []Promise{Durability}},
		{"node forgets its edit for a while", func(h *testHistory) { h.addRead("south", record.Counters{}, nil) }, []Promise{Durability}},
		{"measurement is lost", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "m", Kind: record.KindMeasure})
		}, []Promise{Durability}},
		{"measurement is lost although a replica survives", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "m", Node: "south", Kind: record.KindMeasure, ReplicaCount: 1})
			h.addOperation(record.Operation{ID: "loss", Node: "south", Kind: record.KindDiskLoss})
		}, []Promise{Durability}},
		{"measurement is lost with its replica", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "m", Node: "south", Kind: record.KindMeasure, ReplicaCount: 1})
			h.addOperation(record.Operation{ID: "loss", Node: "south", Kind: record.KindDiskLoss})
			h.addOperation(record.Operation{ID: "otherLoss", Node: "east", Kind: record.KindDiskLoss})
		}, nil},
		{"repair lists the lost edit", func(h *testHistory) {
			h.addRepair("south-1")
			h.loseSouthEdit()
		}, nil},
		{"repair loses an edit that it does not list", func(h *testHistory) {
			h.addRepair("south-2")
			h.loseSouthEdit()
		}, []Promise{Durability}},
		{"repair loses a measurement that it does not list", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "m", Node: "south", Kind: record.KindMeasure, Commit: "south-3"})
			h.addRepair("south-2")
		}, []Promise{Durability}},
		{"row vanishes", func(h *testHistory) {
			h.final.Patients, h.final.Conflicts[0].Kind = nil, "delete"
		}, []Promise{Durability}},

		{"digests differ at one commit set", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "digest", Kind: record.KindDigest, Digest: &record.Digest{CommitSet: "all", Tables: "other"}})
		}, []Promise{Convergence}},
		{"final rows differ", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "other", Kind: record.KindFinal, Digest: &record.Digest{CommitSet: "all"}, StateHash: "other"})
		}, []Promise{Convergence}},
		{"node never converges", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "other", Kind: record.KindFinal, Digest: &record.Digest{CommitSet: "some"}})
		}, []Promise{Convergence}},
		{"node has no final state", func(h *testHistory) { h.addRead("absent", record.Counters{}, nil) }, []Promise{Convergence}},

		{"dependency is missing", func(h *testHistory) { h.addRead("east", record.Counters{"w": 1}, nil) }, []Promise{Causality}},
		{"commit is partly shown", func(h *testHistory) {
			h.addRead("east", record.Counters{"n": 1}, nil).Snapshot.Mirrors = nil
		}, []Promise{Causality}},
		{"value is shown without its counter", func(h *testHistory) {
			h.addRead("east", record.Counters{}, newPatient(1, "northEdit"))
		}, []Promise{Causality}},
		{"repair salvages part of a commit, and reports that", func(h *testHistory) {
			h.addRepair("south-1")
			h.getOperation("repair").IncompleteCommits = []string{"south-1"}
			h.addRead("east", record.Counters{}, newPatient(1, "southEdit"))
		}, nil},
		{"repair salvages part of a commit that it reports as lost", func(h *testHistory) {
			h.addRepair("south-1")
			h.addRead("east", record.Counters{}, newPatient(1, "southEdit"))
		}, []Promise{Causality}},
		{"repair salvages part of another commit than it reports", func(h *testHistory) {
			h.addRepair("south-2")
			h.getOperation("repair").IncompleteCommits = []string{"south-2"}
			h.addRead("east", record.Counters{}, newPatient(1, "southEdit"))
		}, []Promise{Causality}},
		{"repair salvages part of a batch, and reports that", func(h *testHistory) {
			h.addBatch()
			h.getOperation(string(record.KindImport)).Commit, h.final.Batches["b"] = "north-9", "part"
			h.addOperation(record.Operation{ID: "repair", Node: "north", Kind: record.KindDiskLoss, IncompleteCommits: []string{"north-9"}})
		}, nil},
		{"part of a commit is shown before the damage", func(h *testHistory) {
			h.addRead("east", record.Counters{}, newPatient(1, "southEdit"))
			h.addRepair("south-1")
			h.getOperation("repair").IncompleteCommits = []string{"south-1"}
		}, []Promise{Causality}},
		{"part of a batch is shown before the damage", func(h *testHistory) {
			h.addBatch()
			h.addBatchReads("east", "part")
			h.getOperation(string(record.KindImport)).Commit = "north-9"
			h.addOperation(record.Operation{ID: "repair", Node: "north", Kind: record.KindDiskLoss, IncompleteCommits: []string{"north-9"}})
		}, []Promise{Causality}},
		{"refused transaction is shown", func(h *testHistory) { h.getOperation("southEdit").Outcome = record.Failed }, []Promise{Causality}},

		{"deleted row returns for a while", func(h *testHistory) {
			h.addRead("east", record.Counters{"n": 1, "w": 1}, newPatient(2, ""))
		}, []Promise{Deletion}},
		{"deleted row returns", func(h *testHistory) { h.final.Patients[2] = newPatient(2, "") }, []Promise{Deletion}},
		{"deleted row returns through an unanswered revert", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "revert", Kind: record.KindRevert, PatientID: 2, Target: "deletion"}).Outcome = record.Unanswered
			h.final.Patients[2] = newPatient(2, "")
		}, nil},

		{"overlap is dropped", func(h *testHistory) { h.final.Conflicts = nil }, []Promise{ConflictVisibility}},
		{"overlap of an unanswered edit that committed is dropped", func(h *testHistory) {
			h.getOperation("southEdit").Outcome, h.final.Conflicts = record.Unanswered, nil
		}, []Promise{ConflictVisibility}},
		{"overlap is resolved", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "resolution", Kind: record.KindResolve, PatientID: 1})
			h.final.Conflicts = nil
		}, nil},
		{"orphan is not listed", func(h *testHistory) { h.final.Prescriptions["orphan"] = 2 }, []Promise{ConflictVisibility}},
		{"duplicate is not listed", func(h *testHistory) { h.final.Patients[3] = newPatient(3, "northEdit") }, []Promise{ConflictVisibility}},
		{"failed CHECK is not listed", func(h *testHistory) { h.final.Patients[1].Low = 1 }, []Promise{ConflictVisibility}},

		{"batch passes through its writes", func(h *testHistory) {
			h.addBatch(record.KindRewrite, record.KindRevertRewrite, record.KindDeleteBatch)
			h.addBatchReads("east", "", "first", "second", "first", "")
		}, nil},
		{"batch is partly shown", func(h *testHistory) {
			h.addBatch()
			h.addBatchReads("east", "half of first")
		}, []Promise{Causality}},
		{"failed import is shown", func(h *testHistory) {
			h.addBatch()
			h.getOperation("import").Outcome = record.Failed
		}, []Promise{Causality}},
		{"batch goes back on a node", func(h *testHistory) {
			h.addBatch(record.KindRewrite)
			h.addBatchReads("east", "second", "first")
		}, []Promise{Durability}},
		{"batch goes back with the node's disk", func(h *testHistory) {
			h.addBatch(record.KindRewrite)
			h.addBatchReads("east", "second")
			h.addOperation(record.Operation{ID: "loss", Node: "east", Kind: record.KindDiskLoss})
			h.addBatchReads("east", "first")
		}, nil},
		{"importer forgets its batch for a while", func(h *testHistory) {
			h.addBatch()
			h.addBatchReads("north", "")
		}, []Promise{Durability}},
		{"import is lost", func(h *testHistory) {
			h.addBatch()
			h.final.Batches = nil
		}, []Promise{Durability}},
		{"deleted batch returns", func(h *testHistory) {
			h.addBatch(record.KindDeleteBatch)
			h.final.Batches["b"] = "first"
		}, []Promise{Deletion}},
		{"note is deleted with its batch", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "note", Node: "east", Kind: record.KindAnnotate, Batch: "b"})
			h.addBatch(record.KindDeleteBatch)
		}, nil},
		{"note that a deletion missed is dropped", func(h *testHistory) {
			h.addBatch(record.KindDeleteBatch)
			h.addOperation(record.Operation{ID: "note", Node: "east", Kind: record.KindAnnotate, Batch: "b"})
		}, []Promise{ConflictVisibility}},

		{"rewrite lacks its previous values", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "show", Kind: record.KindShowRewrite, Revisions: []record.RevisionChange{{After: 2}}})
		}, []Promise{Convergence}},

		{"restored node is behind every peer", func(h *testHistory) { h.addKnownDiskLoss("north", "south", "west", "") }, []Promise{Durability}},
		{"restored node has caught up with a peer that is behind", func(h *testHistory) { h.addKnownDiskLoss("north", "west", "") }, nil},

		{"edit is shown on the next row of its key", func(h *testHistory) { h.addReplacedDiet("diet") }, []Promise{ConflictVisibility}},
		{"edit of a replaced row is dropped", func(h *testHistory) { h.addReplacedDiet("") }, []Promise{ConflictVisibility}},
		{"edit of a replaced row is listed", (*testHistory).addListedDiet, nil},
		{"child of a replaced row is not listed", func(h *testHistory) {
			h.addListedDiet()
			h.removeMealConflict()
		}, []Promise{ConflictVisibility}},
		{"trigger's row is lost", func(h *testHistory) {
			h.addListedDiet()
			h.removeMealConflict()
			h.final.Meals = nil
		}, []Promise{Durability}},
		{"trigger writes another row's values", func(h *testHistory) {
			h.addListedDiet()
			h.final.Meals["diet"] = record.Bed{ID: "other", Occupant: "first"}
		}, []Promise{Causality}},
		{"child survives the cascade that saw it", func(h *testHistory) {
			h.addListedDiet()
			h.getOperation("second").Meals = []string{"diet"}
		}, []Promise{Deletion}},
		{"resolutions delete every duplicate", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "badge", Kind: record.KindIssueBadge, Target: "7"})
		}, []Promise{ConflictVisibility}},
		{"deletion of the kept duplicate is listed", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "badge", Kind: record.KindIssueBadge, Target: "7"})
			h.final.Conflicts = append(h.final.Conflicts, client.Conflict{Kind: "delete", Table: "badges", Key: []string{"badge"}})
		}, nil},

		{"photo is readable", func(h *testHistory) { h.addPhoto("written") }, nil},
		{"photo is unreadable in the end", func(h *testHistory) { h.addPhoto("") }, []Promise{Durability}},
		{"photo has other bytes", func(h *testHistory) { h.addPhoto("other") }, []Promise{Causality}},

		{"prepared statement writes another column", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "form", Kind: record.KindSubmit})
			h.final.Answers = map[string]string{"form": ""}
		}, []Promise{Durability}},
		{"repeated query uses an old schema", func(h *testHistory) {
			h.addOperation(record.Operation{ID: "comparison", Kind: record.KindCompare, Results: []string{"new", "old", "new"}})
		}, []Promise{Convergence}},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := newTestHistory()
			test.modify(history)
			for _, node := range []string{"north", "south", "east", "west", ""} {
				history.addOperation(record.Operation{
					ID: "final" + node, Node: node, Kind: record.KindFinal, Digest: &record.Digest{CommitSet: "all"}, State: history.final,
				})
			}
			report, err := Check(history.operations)
			require.NoError(t, err)
			assert.Equal(t, test.expected, report.ListBroken(), "%v", report)
		})
	}
}

func TestUnreadableFinalStateBreaksConvergence(t *testing.T) {
	history := newTestHistory()
	history.addOperation(record.Operation{ID: "final", Node: "north", Kind: record.KindFinal}).Outcome = record.Failed
	report, err := Check(history.operations)
	require.NoError(t, err)
	assert.Equal(t, []Promise{Convergence}, report.ListBroken())
}

func TestCheckNeedsFinalState(t *testing.T) {
	_, err := Check(newTestHistory().operations)
	assert.ErrorContains(t, err, "no final state")
}
