package main

import (
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"meshdb/internal/base/terminal"
	"meshdb/internal/sync/bundle"
)

func newBundleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bundle",
		Short: "Sync by file with a site that has no link",
		Long:  "A bundle holds what one member lacks, encrypted to the cluster. Carry one each way to sync both sides.",
		Example: `  meshdb bundle write --data north clinic-island /media/stick/island.bundle
  meshdb bundle apply --data island /media/stick/island.bundle`,
		Args: acceptArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newClientCommand(&cobra.Command{
			Use:     "write --data DIR MEMBER FILE",
			Short:   "Write what a member lacks to a file",
			Example: "  meshdb bundle write --data north clinic-island island.bundle",
			Args:    acceptArguments(2, 2),
		}, writeBundle),
		newClientCommand(&cobra.Command{
			Use:     "apply --data DIR FILE",
			Short:   "Apply a bundle; applying one twice changes nothing",
			Example: "  meshdb bundle apply --data island island.bundle",
			Args:    acceptArguments(1, 1),
		}, applyBundle),
	)
	return command
}

func writeBundle(i *invocation) error {
	var report bundle.Report
	err := i.downloadFile(i.arguments[1], func(output io.Writer) error {
		return i.client.Download(i.ctx, "/members/"+url.PathEscape(i.arguments[0])+"/bundle", nil, output, &report)
	})
	if err != nil {
		return err
	}
	return i.printResult(report, func() {
		i.printLine("Wrote %s for %s to %s (%s).", describeBundle(report), report.Recipient,
			i.arguments[1], terminal.FormatBytes(report.ByteCount))
	})
}

func describeBundle(report bundle.Report) string {
	text := terminal.FormatCount(report.CommitCount, "commit")
	if report.ValueCount > 0 {
		text += " and " + terminal.FormatCount(report.ValueCount, "lazy value")
	}
	return text
}

func applyBundle(i *invocation) error {
	var report bundle.Report
	err := uploadFile(i, i.arguments[0], func(input io.Reader) error { return i.client.Upload(i.ctx, "/bundles", input, &report) })
	if err != nil {
		return err
	}
	return i.printResult(report, func() {
		i.printLine("Applied %s from %s; %d were here already.",
			describeBundle(report), report.Writer, report.DuplicateCount)
	})
}
