// Package target defines the deployment that meshdb is sized for, and the returns that are timed in it.
package target

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"time"

	"meshdb/internal/testing/aging"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/reconcile"
	"meshdb/internal/testing/bench/workload"
)

// Specification is one clinic of a deployment with 100 servers, 3,000 laptops and 30,000,000 rows, after five years.
var Specification = reconcile.Specification{
	Clinic: workload.ClinicOptions{
		Scale: 10, Backlog: 2_500_000, LaptopBacklog: 50_000, LaptopCount: 30, ScopeCount: 100, Collation: workload.MySQLCollation,
	},
	Age:              aging.Options{MemberCount: 3100, EpochCount: 3_750_000},
	HasLinkedServer:  true,
	HasScopedLaptops: true,
}

const (
	clinicBitsPerSecond = 1e9
	// undisturbedCaseName is the case with which the cases that have a fault are compared.
	undisturbedCaseName = "clinic"
	photoCount          = 40
)

var (
	mobileLink = link.Conditions{BitsPerSecond: 2e6, RoundTrip: 200 * time.Millisecond}
	narrowLink = link.Conditions{BitsPerSecond: 256e3, UplinkBitsPerSecond: 64e3, RoundTrip: 600 * time.Millisecond}
)

// Case is one timed run.
type Case struct {
	name string
	// isWholeClinic returns every laptop over one shared line. Otherwise only the first returns.
	isWholeClinic bool
	fault         reconcile.Fault
	setOptions    func(*reconcile.Options)
}

var allCases = []Case{
	{name: "local"},
	{name: "cold", setOptions: func(o *reconcile.Options) { o.IsCold = true }},
	{name: "daily", setOptions: func(o *reconcile.Options) { o.DailyEditCount = 100 }},
	{name: undisturbedCaseName, isWholeClinic: true},
	{name: "clinic_cold", isWholeClinic: true, setOptions: func(o *reconcile.Options) { o.IsCold = true }},
	{name: "staggered", isWholeClinic: true, setOptions: func(o *reconcile.Options) { o.ArrivalInterval = 2 * time.Second }},
	{name: "clinic_100_mbit", isWholeClinic: true, setOptions: func(o *reconcile.Options) { o.SharedBitsPerSecond = 100e6 }},
	{name: "slow_fsync", isWholeClinic: true, setOptions: func(o *reconcile.Options) { o.FsyncDelay = 20 * time.Millisecond }},
	{name: "kill", isWholeClinic: true, fault: reconcile.FaultKill},
	{name: "destroy", isWholeClinic: true, fault: reconcile.FaultDestroy},
	{name: "mobile_link", setOptions: func(o *reconcile.Options) { o.Link = mobileLink }},
	{name: "photos_up", setOptions: func(o *reconcile.Options) { o.Link, o.PhotoCount = mobileLink, photoCount }},
	{name: "photos_down", setOptions: func(o *reconcile.Options) { o.Link, o.PhotoCount, o.ServerWritesPhotos = mobileLink, photoCount, true }},
	{name: "narrow_link", setOptions: func(o *reconcile.Options) { o.Link = narrowLink }},
}

// SelectCases returns the cases whose name matches the regular expression pattern, and the undisturbed case if one has a fault.
func SelectCases(pattern string) ([]Case, error) {
	expression, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	hasFault := slices.ContainsFunc(allCases, func(c Case) bool { return c.fault != "" && expression.MatchString(c.name) })
	cases := slices.DeleteFunc(slices.Clone(allCases), func(c Case) bool {
		return !expression.MatchString(c.name) && (!hasFault || c.name != undisturbedCaseName)
	})
	if len(cases) == 0 {
		return nil, fmt.Errorf("no case matches %q", pattern)
	}
	return cases, nil
}

// Result holds the figures of a case, or the reason why it failed.
type Result struct {
	Name    string            `json:"name"`
	Figures *reconcile.Result `json:"figures,omitempty"`
	Error   string            `json:"error,omitempty"`
}

func (r Result) String() string {
	if r.Figures == nil {
		return fmt.Sprintf("%s: FAILED: %s\n", r.Name, r.Error)
	}
	return r.Name + ": " + r.Figures.String()
}

// RunCases calls report for each of cases. A case that fails, or exceeds timeout, does not stop the others, and is named in the error.
func RunCases(ctx context.Context, fixture *reconcile.Fixture, options reconcile.Options, cases []Case, timeout time.Duration, report func(Result) error) error {
	var failedNames []string
	var undisturbed *reconcile.Result
	for _, timed := range cases {
		caseContext, cancel := context.WithTimeout(ctx, timeout)
		figures, err := timed.runReturn(caseContext, fixture, options, undisturbed)
		if err != nil && caseContext.Err() != nil {
			err = fmt.Errorf("exceeded the timeout of %v: %w", timeout, err)
		}
		if cancel(); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		result := Result{Name: timed.name, Figures: &figures}
		if err != nil {
			result.Figures, result.Error, failedNames = nil, err.Error(), append(failedNames, timed.name)
		}
		if timed.name == undisturbedCaseName {
			undisturbed = result.Figures
		}
		if err := report(result); err != nil {
			return err
		}
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("the cases %v failed", failedNames)
	}
	return nil
}

func (c Case) runReturn(ctx context.Context, fixture *reconcile.Fixture, options reconcile.Options, undisturbed *reconcile.Result) (result reconcile.Result, err error) {
	if c.setOptions != nil {
		c.setOptions(&options)
	}
	if options.ProfilePrefix != "" {
		options.ProfilePrefix += c.name + "-"
	}
	if c.isWholeClinic {
		options.SharedBitsPerSecond = cmp.Or(options.SharedBitsPerSecond, clinicBitsPerSecond)
	} else if fixture, err = fixture.SelectFirstLaptop(); err != nil {
		return result, err
	}
	if c.fault == "" {
		return fixture.Run(ctx, options)
	}
	if undisturbed == nil {
		return result, fmt.Errorf("the time of the fault depends on the case %s, which failed", undisturbedCaseName)
	}
	options.Fault, options.FaultDelay = c.fault, undisturbed.GetHalfDuration()
	result, err = fixture.Run(ctx, options)
	result.CompareWithUndisturbed(*undisturbed)
	return result, err
}
