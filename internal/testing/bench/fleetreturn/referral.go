package fleetreturn

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
)

// Referral is a commit that one server wrote and another was waiting for. The two clocks must agree.
type Referral struct {
	WrittenUnixMillis int64   `json:"written_unix_ms"`
	DelaySeconds      float64 `json:"delay_seconds"`
}

// getReferralPatient returns the value of desk_notes.patient that addresses a referral to a clinic.
func getReferralPatient(clinicIndex int) int { return -1 - clinicIndex }

// startReferrals writes rate referrals a second to other clinics, until stop is called. Clinics with laptops take no part.
func (p *Participant) startReferrals(ctx context.Context, rate float64, result *MemberResult) (stop func() error) {
	otherCount := p.Plan.ClinicCount - p.Plan.HomeClinicCount - 1
	if p.ClinicIndex < p.Plan.HomeClinicCount || otherCount < 1 || rate == 0 {
		return func() error { return nil }
	}
	var writtenCount atomic.Int64
	var failure atomic.Pointer[error]
	var group sync.WaitGroup
	scheduleContext, cancel := context.WithCancel(ctx)
	group.Go(func() {
		_ = concurrent.Sleep(scheduleContext, time.Duration(rand.Float64()/rate*float64(time.Second))) // the servers start together
		measure.RunOpenLoop(scheduleContext, rate, func(int, time.Time) {
			receiver := p.Plan.HomeClinicCount + rand.IntN(otherCount)
			if receiver >= p.ClinicIndex {
				receiver++
			}
			writtenAt := strconv.FormatInt(time.Now().UnixMilli(), 10)
			if err := client.WriteRow(ctx, p.database, insertNoteStatement, getReferralPatient(receiver), writtenAt); err != nil {
				failure.CompareAndSwap(nil, &err)
			} else {
				writtenCount.Add(1)
			}
		})
	})
	return func() error {
		cancel()
		group.Wait()
		result.EditCount += int(writtenCount.Load())
		return *cmp.Or(failure.Load(), new(error))
	}
}

// watchReferrals polls for the referrals to this clinic. stop polls once more, and sets result.Referrals.
func (p *Participant) watchReferrals(ctx context.Context, result *MemberResult) (stop func() error) {
	var referrals []Referral
	isShown := map[string]bool{}
	readReferrals := func() error {
		return client.ScanRows(ctx, p.database, "SELECT id, note FROM desk_notes WHERE patient = ?", func(row []string) error {
			writtenMillis, err := strconv.ParseInt(row[1], 10, 64)
			if err != nil {
				return fmt.Errorf("referral %s: %w", row[0], err)
			} else if !isShown[row[0]] {
				isShown[row[0]], referrals = true, append(referrals, Referral{writtenMillis, time.Since(time.UnixMilli(writtenMillis)).Seconds()})
			}
			return nil
		}, getReferralPatient(p.ClinicIndex))
	}
	var err error
	var group sync.WaitGroup
	pollContext, cancel := context.WithCancel(ctx)
	group.Go(func() {
		for err == nil && concurrent.Sleep(pollContext, pollInterval) == nil {
			err = readReferrals()
		}
	})
	return func() error {
		cancel()
		group.Wait()
		err = cmp.Or(err, readReferrals())
		result.Referrals = referrals
		return err
	}
}

// summarizeReferrals returns the delays of the referrals that were written in an interval.
func summarizeReferrals(results []MemberResult, start time.Time, seconds float64) Spread {
	var written []Referral
	for _, result := range results {
		for _, referral := range result.Referrals {
			if offset := time.UnixMilli(referral.WrittenUnixMillis).Sub(start).Seconds(); offset >= 0 && offset < seconds {
				written = append(written, referral)
			}
		}
	}
	return computeSpread(written, func(referral Referral) float64 { return referral.DelaySeconds })
}
