package checker

import (
	"maps"
	"slices"
	"strconv"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// checkFinalRows accounts for every write of every patient in the final state.
func (c *checker) checkFinalRows() {
	conflicts := make(map[string][]client.Conflict)
	for _, conflict := range c.final.Conflicts {
		if conflict.Table == "patients" && len(conflict.Key) > 0 {
			conflicts[conflict.Key[0]] = append(conflicts[conflict.Key[0]], conflict)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.byPatient)) {
		history := c.summarizePatient(id)
		history.conflicts = conflicts[strconv.FormatInt(id, 10)]
		c.assertThat(Durability, history.row != nil || history.mayBeDeleted || !history.mustHaveExisted,
			"patient %d is missing although nobody deleted it", id)
		for _, write := range c.byPatient[id] {
			if !c.mustBeFinal(write) {
				continue
			}
			switch write.Kind {
			case record.KindEdit:
				c.checkEdit(history, write)
			case record.KindPrescribe:
				_, isShown := c.final.Prescriptions[write.ID]
				c.assertThat(ConflictVisibility, isShown || history.mayBeRemoved(write), "prescription %s of patient %d vanished", write.ID, id)
			case record.KindDelete:
				c.checkDeletion(history, write)
			}
		}
	}
}

// patientHistory summarizes the writes of one patient that the final state may include.
type patientHistory struct {
	// row is nil if the final state does not show the patient.
	row       *record.Patient
	conflicts []client.Conflict
	// mayBeReplaced holds the values and prescriptions that a write removed knowingly, mustBeReplaced those
	// where that write is certain, and mayBeReinstated those where a revert of it may have followed.
	mayBeReplaced, mustBeReplaced, mayBeReinstated map[string]bool
	resolutions                                    []*record.Operation
	mayBeDeleted, mayBeRestored, mustHaveExisted   bool
}

func (c *checker) summarizePatient(id int64) *patientHistory {
	history := &patientHistory{
		row: c.final.Patients[id], mayBeReplaced: make(map[string]bool),
		mustBeReplaced: make(map[string]bool), mayBeReinstated: make(map[string]bool),
	}
	for _, write := range c.byPatient[id] {
		if !c.mayBeFinal(write) {
			continue
		}
		history.mustHaveExisted = history.mustHaveExisted || c.mustBeFinal(write)
		history.mayBeRestored = history.mayBeRestored || c.mayRestore(write)
		history.mayBeDeleted = history.mayBeDeleted || write.Kind == record.KindDelete || write.Kind == record.KindResolve
		if write.Kind == record.KindResolve {
			history.resolutions = append(history.resolutions, write)
		}
		for _, value := range listReplacedValues(write) {
			history.mayBeReplaced[value] = true
			history.mustBeReplaced[value] = history.mustBeReplaced[value] || c.mustBeFinal(write)
			history.mayBeReinstated[value] = history.mayBeReinstated[value] || c.reverts[write.ID] != nil
		}
	}
	return history
}

// listReplacedValues returns the IDs of the writes whose effect write removes.
func listReplacedValues(write *record.Operation) []string {
	switch write.Kind {
	case record.KindEdit:
		return []string{write.Snapshot.Patient.Cells[write.Column]}
	case record.KindDelete:
		return slices.AppendSeq(slices.Clone(write.Snapshot.Patient.Prescriptions), maps.Values(write.Snapshot.Patient.Cells))
	case record.KindRevert:
		return []string{write.Target}
	}
	return nil
}

// mayBeRemoved reports whether somebody who could see write may have replaced it. A resolution settles the
// versions that its node held, which its client cannot know exactly, so it excuses every earlier write.
func (h *patientHistory) mayBeRemoved(write *record.Operation) bool {
	return h.mayBeReplaced[write.ID] || slices.ContainsFunc(h.resolutions, func(resolution *record.Operation) bool {
		return mayPrecede(write.Start, resolution)
	})
}

// checkEdit requires that an edit's value is shown or held by a conflict until somebody replaces it, and is
// not shown afterwards.
func (c *checker) checkEdit(history *patientHistory, edit *record.Operation) {
	isShown := history.row != nil && history.row.Cells[edit.Column] == edit.ID
	if history.mustBeReplaced[edit.ID] && !history.mayBeReinstated[edit.ID] && len(history.resolutions) == 0 {
		c.assertThat(Durability, !isShown, "%s of patient %d shows %s, so the write that replaced it is lost", edit.Column, edit.PatientID, edit.ID)
	}
	if history.mayBeRemoved(edit) {
		return
	}
	isListed := slices.ContainsFunc(history.conflicts, func(conflict client.Conflict) bool {
		fitsRow := conflict.Kind == "delete" || conflict.Kind == "update" && conflict.Column == edit.Column && history.row != nil
		return fitsRow && slices.Contains(conflict.DetailValues, edit.ID)
	})
	c.assertThat(ConflictVisibility, isShown || isListed, "edit %s of %s of patient %d is neither shown nor in a conflict",
		edit.ID, edit.Column, edit.PatientID)
}

func (c *checker) checkDeletion(history *patientHistory, deletion *record.Operation) {
	if history.mayBeRestored {
		return
	}
	c.assertThat(Deletion, history.row == nil, "patient %d is shown after the deletion %s", deletion.PatientID, deletion.ID)
	for _, id := range deletion.Snapshot.Patient.Prescriptions {
		_, isShown := c.final.Prescriptions[id]
		c.assertThat(Deletion, !isShown, "prescription %s is shown after the deletion %s cascaded to it", id, deletion.ID)
	}
}
