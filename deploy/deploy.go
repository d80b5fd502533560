// Package deploy holds the files with which an operator installs a node.
package deploy

import _ "embed" // for SystemdUnit

// SystemdUnit is the unit of the Debian package, and the base of those that `meshdb service install` writes.
//
//go:embed meshdb.service
var SystemdUnit string
