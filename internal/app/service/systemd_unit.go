package service

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meshdb/deploy"
)

// systemdOverrides follows deploy.SystemdUnit. An empty assignment resets a list, and ":" turns off the expansion of variables.
const systemdOverrides = `
[Service]
User=%s
ExecStart=
ExecStart=%s
StateDirectory=
StateDirectory=%s-backups
ProtectHome=read-only
ReadWritePaths=%s
`

// systemdEscaper also hides braces from the library, which treats the unit as a template.
var systemdEscaper = strings.NewReplacer("%", "%%", "{", `{""`)

func (d Definition) formatSystemdUnit() string {
	quoteWord := func(word string) string { return systemdEscaper.Replace(strconv.Quote(word)) }
	words := slices.Concat([]string{":" + d.Executable}, d.Arguments)
	for index := range words {
		words[index] = quoteWord(words[index])
	}
	return deploy.SystemdUnit + fmt.Sprintf(systemdOverrides, d.User, strings.Join(words, " "), d.Name, quoteWord(d.Directory))
}
