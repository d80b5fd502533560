package merge

import "meshdb/internal/model/commit"

// ListLoweredVersions returns the versions of the record that write, under the policy max, records as replaced by a lower value.
func (r *Record) ListLoweredVersions(write *commit.Write) (lowered []commit.Reference) {
	written := Version{Annotation: write.Annotation}
	for _, version := range r.GetRegister(write.Column) {
		if version.Generation == write.Generation && written.namesOrigin(replacedSubject, &version) {
			lowered = append(lowered, version.GetReference())
		}
	}
	return lowered
}
