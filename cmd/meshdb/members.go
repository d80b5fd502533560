package main

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/sync/peer"
)

func newMembersCommand() *cobra.Command {
	command := newClientCommand(&cobra.Command{
		Use:   "members --data DIR",
		Short: "List or revoke the cluster's members",
		Long:  "List the members, with each one's last contact with any member, the commits that it lacks,\nthose that it held then and this node has not received, and its version.",
		Example: `  meshdb members --data north
  meshdb members revoke --data north laptop-7`,
	}, listMembers)
	command.AddCommand(
		newClientCommand(&cobra.Command{Use: "list --data DIR", Short: "List the members"}, listMembers),
		newClientCommand(&cobra.Command{Use: "invitations --data DIR", Short: "List this administrator's pending invitations"}, listInvitations),
		newClientCommand(&cobra.Command{
			Use:   "revoke --data DIR NAME",
			Short: "Refuse a member's connections from now on",
			Long: `On an administrator, revoke a member's credentials and invitations. The revocation spreads as a commit.
The member keeps the data that it has. A new invitation lets it join again with its unsynced commits.`,
			Example: "  meshdb members revoke --data north laptop-7",
			Args:    acceptArguments(1, 1),
		}, revokeMember),
	)
	return command
}

func listMembers(i *invocation) error {
	return readAPI(i, "/members", nil, func(list api.MemberList) {
		table := terminal.NewTable(i.output, "NAME", "ROLE", "LAST CONTACT", "WITH", "COMMITS BEHIND", "NOT RECEIVED", "VERSION", "ADDRESS")
		for _, member := range list.Members {
			table.AddRow(member.Name, describeRole(member), describeContact(member), cmp.Or(member.LastContactWith, "-"),
				member.CommitsBehind, describeUnreceived(member), cmp.Or(member.Version, "-"), cmp.Or(member.Address, "-"))
		}
		table.Flush()
		for _, member := range list.Members {
			if member.ClockOffsetSeconds != 0 && !member.IsRevoked {
				i.printLine("The clock of %s was %s at its last connection with this node.", member.Name, describeClockOffset(member.ClockOffsetSeconds))
			}
		}
	})
}

func listInvitations(i *invocation) error {
	return readAPI(i, "/invitations", nil, func(list api.InvitationList) {
		table := terminal.NewTable(i.output, "NAME", "ROLE", "EXPIRES")
		defer table.Flush()
		for _, pending := range list.Invitations {
			table.AddRow(pending.Name, describeRole(peer.Member{IsAdministrator: pending.IsAdministrator, Scope: pending.Scope}), terminal.FormatTime(pending.ExpiresAt))
		}
	})
}

func describeUnreceived(member peer.Member) string {
	if member.MissingValueCount == 0 {
		return fmt.Sprint(member.CommitsAhead)
	}
	return fmt.Sprintf("%d, and %s", member.CommitsAhead, terminal.FormatCount(member.MissingValueCount, "lazy value"))
}

func describeRole(member peer.Member) string {
	switch {
	case member.IsRevoked:
		return "revoked"
	case member.IsAdministrator:
		return "administrator"
	case member.Scope != "":
		return "scope " + member.Scope
	}
	return "member"
}

func describeContact(member peer.Member) string {
	switch {
	case member.IsSelf:
		return "this node"
	case member.IsConnected:
		return "connected"
	}
	return terminal.FormatTime(member.LastContact)
}

func revokeMember(i *invocation) error {
	segment := strings.ReplaceAll(url.PathEscape(i.arguments[0]), ".", "%2E") // a member of an earlier release can be named ".."
	return callAPI(i, "Revoking", http.MethodPost, "/members/"+segment+"/revoke", nil, func(revocation api.Revocation) {
		i.printLine("Revoked %s in commit %s. Each member refuses it once that commit arrives.", revocation.Name, revocation.Commit)
	})
}
