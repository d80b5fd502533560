package schema

import (
	"regexp"
	"strings"
)

var verbPattern = regexp.MustCompile(`(?i)^\s*create\s+(or\s+replace\s+)?`)

func trimVerb(statement string) string { return verbPattern.ReplaceAllString(statement, "") }

// HasReplacedView reports whether c has dropped view, an object of a branch, and has no view with its text and definer instead.
func (c *Catalog) HasReplacedView(database ID, view *StoredObject) bool {
	objects := c.state.databases[database].objects
	for _, object := range objects {
		if present := object.definition; !object.isDropped && present.Kind == ObjectView && strings.EqualFold(present.Name, view.Name) {
			if trimVerb(present.Statement) == trimVerb(view.Statement) && present.Definer == view.Definer {
				return false
			}
			break // it stands over the later ones
		}
	}
	return findMember(objects, view.ID) != nil
}
