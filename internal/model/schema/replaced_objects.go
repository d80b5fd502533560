package schema

import (
	"regexp"
	"strings"
)

var verbPattern = regexp.MustCompile(`(?i)^\s*create\s+(or\s+replace\s+)?`)

func trimVerb(statement string) string { return verbPattern.ReplaceAllString(statement, "") }

func (o *StoredObject) hasEqualDefinition(other *StoredObject) bool {
	return trimVerb(o.Statement) == trimVerb(other.Statement) && o.Definer == other.Definer
}

// HasReplacedObject reports whether c has dropped branchObject or its database, and has no object with its text and definer instead.
func (c *Catalog) HasReplacedObject(database ID, branchObject *StoredObject) bool {
	holder := c.state.databases[database]
	objects := holder.objects
	if holder.isDropped {
		holder = c.state.databases[c.state.findLiveDatabase(holder.name)]
	}
	for _, object := range holder.objects {
		if present := object.definition; !object.isDropped && present.Kind == branchObject.Kind && strings.EqualFold(present.Name, branchObject.Name) {
			if present.hasEqualDefinition(branchObject) {
				return false
			}
			break // it stands over the later ones
		}
	}
	return findMember(objects, branchObject.ID) != nil
}
