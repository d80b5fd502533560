package fleetreturn

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

// ClinicCheck is the outcome of comparing one clinic's patients on its server with the oracle.
type ClinicCheck struct {
	Name      string `json:"name"`
	CommitSet string `json:"commit_set"`
	// Compared counts the clinic's rows and conflicts, and Total those of all clinics.
	Compared oracle.Counts `json:"compared"`
	Total    oracle.Counts `json:"total"`
	Seconds  float64       `json:"seconds"`
	// Difference describes the first wrong answer.
	Difference string `json:"difference,omitempty"`
}

// CheckClinic compares the rows and conflicts of a server's own clinic with the oracle's. Clinics share no patient, so
// its memory follows the size of one clinic. It omits the streams of the members whose edits the node does not show.
func (p *Participant) CheckClinic(ctx context.Context) (check ClinicCheck, err error) {
	startedAt := time.Now()
	if !p.IsServer() {
		return check, fmt.Errorf("member %s is not a server", p.Name)
	}
	if p.database == nil {
		if err := p.connectServer(ctx); err != nil {
			return check, err
		}
	}
	initial, err := p.Node.GetClient().GetStatus(ctx)
	if err != nil {
		return check, err
	}
	expectation, err := p.buildClinicExpectation(ctx)
	if err != nil {
		return check, err
	}
	if check.Compared, check.Total, err = expectation.CheckPart(ctx, p.database, nil); errors.Is(err, oracle.ErrWrongAnswer) {
		check.Difference = err.Error()
	} else if err != nil {
		return check, err
	}
	final, err := p.Node.GetClient().GetStatus(ctx)
	if err == nil && final.CommitSet != initial.CommitSet {
		return check, fmt.Errorf("member %s received commits during the check; repeat it", p.Name)
	}
	check.Name, check.CommitSet, check.Seconds = p.Name, final.CommitSet, time.Since(startedAt).Seconds()
	return check, err
}

func (p *Participant) buildClinicExpectation(ctx context.Context) (*oracle.Expectation, error) {
	written := marks{}
	if err := p.readMarks(ctx, stageWritten, written); err != nil {
		return nil, err
	}
	members := slices.DeleteFunc(p.Plan.ListMembers(), func(member workload.Member) bool { return member.ClinicIndex != p.ClinicIndex })
	directory, err := os.MkdirTemp("", "meshbench")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	source, err := workload.GenerateFleetPart(directory, p.Plan.FleetOptions, p.ClinicIndex, written.selectMarked(members))
	if err != nil {
		return nil, err
	}
	return oracle.Build(source)
}

// Verdict says how far the results of a return prove its outcome.
type Verdict struct {
	// EqualMemberCount members ended with the same digests, and CheckedClinicCount clinics matched the oracle in Checked.
	EqualMemberCount   int           `json:"equal_member_count"`
	CheckedClinicCount int           `json:"checked_clinic_count"`
	Checked            oracle.Counts `json:"checked"`
	CheckSeconds       float64       `json:"check_seconds"`
	// Omissions names the members that are missing from the figures or the proof, by cause.
	Omissions    map[string][]string `json:"omissions,omitempty"`
	WrongAnswers []string            `json:"wrong_answers,omitempty"`
}

// ErrIncomplete reports that members are missing from a report.
var ErrIncomplete = errors.New("the report is incomplete")

// GetError returns nil if every member ended in one state, and that state matched the oracle.
func (v *Verdict) GetError() error {
	var errs []error
	for _, description := range v.WrongAnswers {
		errs = append(errs, fmt.Errorf("%w: %s", oracle.ErrWrongAnswer, description))
	}
	for _, cause := range slices.Sorted(maps.Keys(v.Omissions)) {
		errs = append(errs, fmt.Errorf("%w: %s (%d): %s", ErrIncomplete, cause, len(v.Omissions[cause]), strings.Join(v.Omissions[cause], " ")))
	}
	return errors.Join(errs...)
}

func (v *Verdict) addOmission(cause, name string) {
	v.Omissions[cause] = append(v.Omissions[cause], name)
}

func (v *Verdict) addWrongAnswer(format string, arguments ...any) {
	v.WrongAnswers = append(v.WrongAnswers, fmt.Sprintf(format, arguments...))
}

// judgeResults compares the members' final states with each other, and adds up the clinics' checks.
func (p *Plan) judgeResults(results []MemberResult, checks []ClinicCheck) Verdict {
	verdict := Verdict{Omissions: map[string][]string{}}
	commitSet := verdict.compareDigests(verdict.selectFinished(p.ListMembers(), results), p.ClinicCount)
	var total oracle.Counts
	for _, server := range p.listServers() {
		switch index := slices.IndexFunc(checks, func(check ClinicCheck) bool { return check.Name == server.Name }); {
		case index < 0:
			verdict.addOmission("not checked against the oracle", server.Name)
		case checks[index].Difference != "":
			verdict.addWrongAnswer("%s: %s", server.Name, checks[index].Difference)
		case checks[index].CommitSet != commitSet:
			verdict.addOmission("matched the oracle with another commit set", server.Name)
		default:
			verdict.CheckedClinicCount++
			verdict.Checked.RowCount += checks[index].Compared.RowCount
			verdict.Checked.ConflictCount += checks[index].Compared.ConflictCount
			verdict.CheckSeconds, total = max(verdict.CheckSeconds, checks[index].Seconds), checks[index].Total
		}
	}
	if verdict.CheckedClinicCount == p.ClinicCount && verdict.Checked != total {
		verdict.addWrongAnswer("the servers show %+v, expected %+v", total, verdict.Checked)
	}
	return verdict
}

// selectFinished returns the results of the members that have a final state.
func (v *Verdict) selectFinished(members []workload.Member, results []MemberResult) (finished []MemberResult) {
	for _, member := range members {
		index := slices.IndexFunc(results, func(result MemberResult) bool { return result.Member == member })
		if index < 0 {
			v.addOmission("no result", member.Name)
			continue
		}
		switch result := results[index]; {
		case result.Error != "":
			v.addOmission("failed: "+result.Error, member.Name)
			continue
		case result.LateSeconds > 0:
			v.addOmission("started after link-up", member.Name)
		case !member.IsServer() && result.SyncSeconds == 0:
			v.addOmission("did not sync with its server", member.Name)
		case result.UnshownLaptopCount > 0:
			v.addOmission(fmt.Sprintf("lacks the edits of %d laptops", result.UnshownLaptopCount), member.Name)
		}
		finished = append(finished, results[index])
	}
	return finished
}

// compareDigests returns the commit set with which the most members finished.
func (v *Verdict) compareDigests(finished []MemberResult, clinicCount int) string {
	groups := map[string][]MemberResult{}
	var common MemberResult
	editCount, serverCount := 0, 0
	for _, result := range finished {
		group := append(groups[result.Digest.CommitSet], result)
		if groups[result.Digest.CommitSet] = group; result.Digest != group[0].Digest {
			v.addWrongAnswer("%s and %s have equal commit sets and different digests", result.Name, group[0].Name)
		}
		if len(group) > v.EqualMemberCount {
			v.EqualMemberCount, common = len(group), result
		}
	}
	for _, result := range finished {
		if result.Digest.CommitSet != common.Digest.CommitSet {
			v.addOmission("ended with another commit set", result.Name)
		} else if result.IsServer() {
			editCount, serverCount = editCount+result.EditCount, serverCount+1
		}
	}
	// The other servers' edits can be shown too.
	if common.NoteCount < editCount || serverCount == clinicCount && common.NoteCount != editCount {
		v.addWrongAnswer("%d of %d acknowledged edits are shown", common.NoteCount, editCount)
	}
	return common.Digest.CommitSet
}
