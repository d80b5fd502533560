package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"meshdb/internal/app/node"
)

func newVersionCommand() *cobra.Command {
	return newCommand(&cobra.Command{Use: "version", Short: "Print the version"}, func(i *invocation) error {
		build := map[string]string{"version": node.GetVersion(), "go": runtime.Version(), "platform": runtime.GOOS + "/" + runtime.GOARCH}
		return i.printResult(build, func() { i.printLine("meshdb %s (%s, %s)", build["version"], build["go"], build["platform"]) })
	})
}
