package derive

// StepSize is the number of bytes that scales the steps of a fold, and so its memory.
type StepSize int

// getFoldStepBytes returns the decoded input of one step of a SteppedFold.
func (s StepSize) getFoldStepBytes() int { return int(s) / 8 }

// GetMaxFoldedRowBytes returns the size of changed rows above which a merge in memory starts over in steps.
func (s StepSize) GetMaxFoldedRowBytes() int { return int(s) * 3 }

// getPendingIndexBytes returns the index changes that a SteppedFold keeps in memory: those of about
// 1,000,000 operations.
func (s StepSize) getPendingIndexBytes() int { return int(s) * 7 / 2 }
