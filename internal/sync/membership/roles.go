package membership

// HasFullEnrolment reports whether name is or was enrolled without a scope. The founder has no enrolment, and was a full node.
func (m *Roster) HasFullEnrolment(name string) bool {
	for _, enrolled := range m.enrolments {
		if leaf := enrolled.GetLeaf(); leaf.Name == name && !leaf.IsScoped || enrolled.founderName == name {
			return true
		}
	}
	return false
}
