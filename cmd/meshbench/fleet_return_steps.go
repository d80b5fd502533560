package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/fleetreturn"
	"meshdb/internal/testing/bench/workload"
)

// This file has the steps of "fleet return" for a fleet on many machines.

// stepOutput is what "measure" and "check" print, and "report" reads.
type stepOutput struct {
	Result *fleetreturn.MemberResult `json:"result,omitempty"`
	Check  *fleetreturn.ClinicCheck  `json:"check,omitempty"`
}

func newReturnPrepareCommand(global *globalOptions) *cobra.Command {
	var size workload.FleetOptions
	command := &cobra.Command{
		Use: "prepare DIRECTORY", Short: "Create the first server, and the plan.json that every machine needs", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := fleetreturn.Prepare(command.Context(), cluster.Options{Binary: global.binary, Directory: arguments[0]}, size)
			return err
		},
	}
	addFleetSizeFlags(command.Flags(), &size)
	return command
}

// newMemberCommand returns a command that calls action with the participant of its --member flag.
func newMemberCommand(global *globalOptions, name, summary string, action func(*cobra.Command, *fleetreturn.Participant) error) *cobra.Command {
	command := &cobra.Command{Use: name + " DIRECTORY --member INDEX --servers HOST:PORT,...", Short: summary, Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	memberIndex := flags.Int("member", 0, "this machine's member, from 0: the servers, then the laptops by clinic")
	serverAddresses := flags.StringSlice("servers", nil, "the sync address of each clinic's server")
	listenAddress := flags.String("sync-listen", "", "the address at which the node listens for peers (default: a loopback port)")
	lingerDuration := flags.Duration("linger", 30*time.Second, "how long the node goes on serving its peers afterwards, unless it is interrupted")
	memberTimeout := flags.Duration("member-timeout", 2*time.Minute, "how long to wait for the next member to reach a stage that most have reached")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := fleetreturn.ReadPlan(arguments[0])
		if err != nil {
			return err
		}
		members := plan.ListMembers()
		if *memberIndex < 0 || *memberIndex >= len(members) || len(*serverAddresses) != plan.ClinicCount {
			return fmt.Errorf("expected --member from 0 to %d and %d addresses in --servers, got %d and %d",
				len(members)-1, plan.ClinicCount, *memberIndex, len(*serverAddresses))
		}
		nodes, err := cluster.New(cluster.Options{Binary: global.binary, Directory: arguments[0]})
		if err != nil {
			return err
		}
		defer nodes.Close()
		node, err := nodes.AddNode(members[*memberIndex].Name)
		if err != nil {
			return err
		}
		node.SyncAddress = cmp.Or(*listenAddress, node.SyncAddress)
		participant := &fleetreturn.Participant{
			Member: members[*memberIndex], Plan: plan, Node: node, ServerAddresses: *serverAddresses, MemberTimeout: *memberTimeout,
			ServeOptions: cluster.ServeOptions{Flags: []string{"--pprof"}},
		}
		if err := action(command, participant); err != nil {
			return err
		}
		_ = concurrent.Sleep(command.Context(), *lingerDuration)
		return participant.StopNode(context.WithoutCancel(command.Context()))
	}
	return command
}

func newReturnBacklogCommand(global *globalOptions) *cobra.Command {
	var backlogRate *float64
	command := newMemberCommand(global, "backlog", "Join the fleet and write one member's backlog",
		func(command *cobra.Command, participant *fleetreturn.Participant) error {
			result, err := participant.WriteBacklog(command.Context(), *backlogRate)
			if err != nil {
				return err
			}
			return global.printResult(command, result)
		})
	backlogRate = addBacklogRateFlag(command.Flags())
	return command
}

func newReturnMeasureCommand(global *globalOptions) *cobra.Command {
	var linkUpSeconds int64
	options := fleetreturn.ReturnOptions{GetLinkUpTime: func() time.Time { return time.Unix(linkUpSeconds, 0) }}
	command := newMemberCommand(global, "measure", "Run one member's part of the return, and print its result as JSON",
		func(command *cobra.Command, participant *fleetreturn.Participant) error {
			options.ReadyDeadline = options.GetLinkUpTime().Add(-fleetreturn.WarmUpDuration)
			result, err := participant.MeasureReturn(command.Context(), options)
			if err != nil {
				result.Error = err.Error()
			}
			return cmp.Or(json.NewEncoder(command.OutOrStdout()).Encode(stepOutput{Result: &result}), err)
		})
	command.Flags().Int64Var(&linkUpSeconds, "link-up", 0, "when the laptops' links come up, in Unix seconds")
	command.Flags().Float64Var(&options.EditRate, "edit-rate", 300, "edits a second, if the member is a server")
	addTrafficFlags(command.Flags(), &options.Traffic)
	return command
}

func newReturnCheckCommand(global *globalOptions) *cobra.Command {
	return newMemberCommand(global, "check", "Compare one server's clinic with the expected rows and conflicts, and print the outcome as JSON",
		func(command *cobra.Command, participant *fleetreturn.Participant) error {
			check, err := participant.CheckClinic(command.Context())
			if err != nil {
				return err
			}
			if check.Difference != "" {
				err = errors.New(check.Difference)
			}
			return cmp.Or(json.NewEncoder(command.OutOrStdout()).Encode(stepOutput{Check: &check}), err)
		})
}

func newReturnReportCommand(global *globalOptions) *cobra.Command {
	var rates fleetreturn.LinkRates
	command := &cobra.Command{
		Use: "report DIRECTORY", Short: "Check and summarize the members' results on standard input", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := fleetreturn.ReadPlan(arguments[0])
			if err != nil {
				return err
			}
			input, err := io.ReadAll(command.InOrStdin())
			if err != nil {
				return err
			}
			var results []fleetreturn.MemberResult
			var checks []fleetreturn.ClinicCheck
			members := plan.ListMembers()
			for line := range bytes.Lines(input) {
				var output stepOutput
				switch err := json.Unmarshal(line, &output); {
				case err == nil && output.Result != nil && slices.Contains(members, output.Result.Member):
					results = append(results, *output.Result)
				case err == nil && output.Check != nil:
					checks = append(checks, *output.Check)
				default:
					slog.Warn("skipped a line that is not the output of a member of the plan", "line", string(line))
				}
			}
			report := plan.BuildReport(results, checks, rates)
			return cmp.Or(global.printResult(command, report), report.GetError())
		},
	}
	addLinkRatesFlag(command.Flags(), &rates)
	return command
}
