package schema

import (
	"regexp"
	"strings"
)

var verbPattern = regexp.MustCompile(`(?i)^\s*create\s+(or\s+replace\s+)?`)

func trimVerb(statement string) string { return verbPattern.ReplaceAllString(statement, "") }

// HasReplacedView reports whether c has dropped view, an object of a branch, or its database, and has no view with its text and definer instead.
func (c *Catalog) HasReplacedView(database ID, view *StoredObject) bool {
	holder := c.state.databases[database]
	objects := holder.objects
	if holder.isDropped {
		holder = c.state.databases[c.state.findLiveDatabase(holder.name)]
	}
	for _, object := range holder.objects {
		if present := object.definition; !object.isDropped && present.Kind == ObjectView && strings.EqualFold(present.Name, view.Name) {
			if trimVerb(present.Statement) == trimVerb(view.Statement) && present.Definer == view.Definer {
				return false
			}
			break // it stands over the later ones
		}
	}
	return findMember(objects, view.ID) != nil
}
