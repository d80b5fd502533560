package main

import (
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/app/node"
	"meshdb/internal/history"
)

// durationFlag is a pflag.Value that accepts days.
type durationFlag struct{ *node.Duration }

func (f durationFlag) Set(text string) error { return f.UnmarshalText([]byte(text)) }
func (durationFlag) Type() string            { return "duration" }

// parameterFlag is a pflag.Value that sets one parameter of a query string. The node validates it.
type parameterFlag struct {
	query url.Values
	name  string
}

func (f parameterFlag) Set(text string) error {
	f.query.Set(f.name, text)
	return nil
}
func (f parameterFlag) String() string { return f.query.Get(f.name) }
func (parameterFlag) Type() string     { return "string" }

// addParameterFlag adds a flag that sets the parameter of the same name.
func addParameterFlag(command *cobra.Command, query url.Values, name, usage string) {
	command.Flags().Var(parameterFlag{query, name}, name, usage)
}

func addLimitFlag(command *cobra.Command, query url.Values, defaultLimit string) {
	query.Set("limit", defaultLimit)
	addParameterFlag(command, query, "limit", "list at most `COUNT` entries; 0 lists all")
}

func addPageFlags(command *cobra.Command, query url.Values) {
	addLimitFlag(command, query, "100")
	addParameterFlag(command, query, "offset", "skip `COUNT` entries")
}

// timeFlag is a parameterFlag for a point in time.
type timeFlag struct{ parameterFlag }

func (f timeFlag) Set(text string) error {
	instant, err := parseTime(text, time.Now())
	if err != nil {
		return err
	}
	return f.parameterFlag.Set(instant.Format(time.RFC3339Nano))
}

// parseTime parses a local date or time, an RFC 3339 time, or an age.
func parseTime(text string, now time.Time) (time.Time, error) {
	if instant, isTime := history.ParseTime(text); isTime {
		return instant, nil
	}
	var age node.Duration
	if age.UnmarshalText([]byte(text)) != nil {
		return time.Time{}, fmt.Errorf(`expected a time such as 2026-03-01, "2026-03-01 14:30" in UTC or "2026-03-01 14:30+01:00", or an age such as 7d`)
	}
	return now.Add(-time.Duration(age)), nil
}

func addTargetFlags(command *cobra.Command, target *api.Target) {
	command.Flags().StringVar(&target.Database, "database", node.DefaultDatabase, "use the database `NAME`")
	command.Flags().StringVar(&target.Branch, "branch", "", "use the branch `NAME`")
}

const userFlagName = "as-user"

// addUserFlag is for a client command that commits.
func addUserFlag(command *cobra.Command) {
	command.Flags().String(userFlagName, "", "record the application user `TEXT` in the commits, as SET mesh_user does")
}

func addCommitFlags(command *cobra.Command, options *history.CommitOptions) {
	addUserFlag(command)
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "report the effect and commit nothing")
	command.Flags().BoolVar(&options.AllowsMissingValues, "allow-missing-values", false, "write lazy values even if no connected node holds their bytes")
	command.Flags().StringVar(&options.PreviewToken, "preview-token", "", "refuse unless the effect is that of the dry run which printed `TOKEN`")
	command.Flags().StringVarP(&options.Message, "message", "m", "", "the commit's message")
}
