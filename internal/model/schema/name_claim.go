package schema

import (
	"fmt"
)

// claimName returns name if it is free. Otherwise it returns a free name that every node derives alike
// from the claimant's ID, and an error that wraps sentinel.
func claimName(name string, claimant any, isTaken func(string) bool, sentinel error) (string, error) {
	if !isTaken(name) {
		return name, nil
	}
	for attempt := 0; ; attempt++ {
		if alternative := getConflictName(name, claimant, attempt); !isTaken(alternative) {
			return alternative, &nameError{sentinel, name, alternative}
		}
	}
}

func getConflictName(name string, claimant any, attempt int) string {
	return addNameSuffix(name, fmt.Sprintf("_conflict_%04x", uint16(hashID(claimant, attempt))))
}

// addNameSuffix shortens name if the result would be too long.
func addNameSuffix(name, suffix string) string {
	return fmt.Sprintf("%.*s%s", maxNameLength-len(suffix), name, suffix)
}

// nameError reports that an object took an alternative name, because another had the one it asked for.
type nameError struct {
	sentinel          error
	name, alternative string
}

func (e *nameError) Error() string { return fmt.Sprintf("%v: %s", e.sentinel, e.name) }

func (e *nameError) Unwrap() error { return e.sentinel }
