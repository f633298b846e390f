package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
)

// judge stops the fleet, makes the customers' last pass, and checks and sums up every job.
func (r *run) judge(ctx context.Context) error {
	if err := r.stage.StopFleet(); err != nil {
		return err
	}
	verdicts, unread := make([]check.Verdict, len(r.jobs)), make([]error, len(r.jobs))
	fleet := check.FleetOf(r.cast)
	var judged atomic.Int64
	defer r.keepSaying(func() string { return fmt.Sprintf("checking: %d of %d jobs done", judged.Load(), len(r.jobs)) })()
	inLanes(ctx, r.cast.Work, func(i int) {
		defer judged.Add(1)
		verdicts[i], unread[i] = r.judgeJob(ctx, i, fleet)
	})
	if err := ctx.Err(); err != nil {
		return err
	}
	for i, job := range r.jobs {
		if unread[i] != nil {
			r.broke("%s: could not be checked: %v", job.Name, unread[i])
		}
		for _, breach := range verdicts[i].Breaches {
			r.broke("%s: %s", job.Name, breach)
		}
	}
	r.sumUp(verdicts)
	if r.options.CSV {
		return history.WriteMergesCSV(r.options.Out, r.cast, r.merges)
	}
	return nil
}

// The check of a job of up to smallJobGroups takes little memory, and mostly waits for the cluster.
const smallJobGroups, smallJobsAtOnce = 5000, 16

// inLanes visits every job until ctx ends: the small ones many at a time, and beside the large ones.
func inLanes(ctx context.Context, work []scenario.Job, visit func(i int)) {
	var lanes sync.WaitGroup
	for small, width := range map[bool]int{false: jobsAtOnce(), true: smallJobsAtOnce} {
		lanes.Go(func() {
			var lane errgroup.Group
			lane.SetLimit(width)
			for i := range work {
				if terms := &work[i].Terms; small == (terms.Groups <= smallJobGroups && !terms.Function.Large) && ctx.Err() == nil {
					lane.Go(func() error { visit(i); return nil })
				}
			}
			_ = lane.Wait() // None fails.
		})
	}
	lanes.Wait()
}

func expectationOf(class scenario.JobClass) check.Expectation {
	expect := check.Expectation{Seconds: (*float64)(class.FinishWithin), ReadsPerGroup: class.MaxReadsPerGroup}
	for _, state := range class.Expect {
		expect.States = append(expect.States, client.State(state))
	}
	return expect
}

func (r *run) judgeJob(ctx context.Context, n int, fleet *check.Fleet) (check.Verdict, error) {
	job := r.jobs[n]
	evidence := check.Case{
		Fleet: fleet, Terms: job.Terms, Expect: expectationOf(r.cast.Jobs[job.Class]),
		Merges: r.merges, Closures: r.closures, Transcript: &check.Transcript{}, Skew: r.stage.Fleet.Skew(),
	}
	unread := errors.Join(r.audit(ctx, job), job.Testify(ctx, r.stage.Places, &evidence))
	var err error
	evidence.Log, err = r.store.Load(n)
	if err == nil && r.options.CSV {
		err = history.WriteCSV(r.options.Out, r.cast, n, evidence.Log)
	}
	if err = errors.Join(unread, err, r.machines.Add(job.Job, evidence.Log)); err != nil {
		return check.Verdict{}, err
	}
	return check.Judge(evidence)
}

// audit does nothing unless the job's class asks for that.
func (r *run) audit(ctx context.Context, job *customer.Job) error {
	if !r.cast.Jobs[job.Class].Audit {
		return nil
	}
	report, err := job.Audit(ctx)
	if err != nil {
		return fmt.Errorf("auditing it: %w", err)
	}
	if report.Verdict != audit.Verified && (report.Verdict != audit.Qualified || len(r.merges) == 0) {
		r.broke("%s: its audit says: %s", job.Name, report.Opinion().Conclusion)
	}
	return nil
}

func (r *run) sumUp(verdicts []check.Verdict) {
	s := &r.summary
	var finished []*scenario.Job
	var waits []uint32
	for i, job := range r.jobs {
		verdict, ending := verdicts[i], job.View().Ending(r.stage.Places)
		s.Jobs = append(s.Jobs, JobSummary{
			Name: job.Name, State: string(ending.State), Reason: ending.Reason, Overrun: len(ending.Overruns) > 0,
			Groups: job.Terms.Groups, CapGroups: job.Terms.Cap, Combine: job.Terms.Combine,
			Seconds: ending.Seconds, ReadySeconds: job.View().ReadySeconds(), EndedNs: ending.Ended, ReadsPerGroup: float64(verdict.Reads) / float64(job.Terms.Groups),
			Slices: len(job.Slices()), SealSeconds: job.Sealing.Seconds(), AuditSeconds: job.Auditing.Seconds(),
			Grants: verdict.Grants, LargestExposure: verdict.LargestExposure, LongestStall: verdict.LongestStall.Seconds(),
			StallAt: time.Duration(max(0, verdict.StallBegan-s.StartedNs)).Seconds(),
		})
		if ending.State == client.Finished {
			finished = append(finished, job.Job)
			s.Groups += int64(job.Terms.Groups)
		}
		if job.View().Submitted != 0 && ending.State != check.Refused {
			s.InputBytes += job.InputBytes
		}
		s.Grants, s.UnreadKeys = s.Grants+verdict.Grants, s.UnreadKeys+verdict.UnreadKeys
		s.LongestStall = max(s.LongestStall, verdict.LongestStall.Seconds())
		waits = append(waits, verdict.Waits...)
	}
	slices.Sort(waits)
	s.GrantWaitP50Ms, s.GrantWaitP99Ms = quantileMs(waits, 0.5), quantileMs(waits, 0.99)
	s.IdealSeconds, s.FloorSeconds, s.OnlineFloor = r.cast.LeastSeconds(finished)
	for _, uplink := range r.uplinks {
		s.StoredBytes += uplink.Stored()
	}
	for _, machine := range r.cast.Machines {
		s.Cores += machine.Cores
	}
	if offered := float64(s.Cores) * s.Seconds; offered > 0 {
		s.BusyShare = r.stage.Fleet.Tally().Busy.Seconds() / offered
	}
	s.Timeline = r.machines.Report(s.StartedNs, r.spent)
	s.KeysSent = r.stage.Fleet.Tally().Tasks
	s.Machines, s.Owners = len(r.cast.Machines), len(r.cast.Enrollments)
	s.ClockSkewMs = r.stage.Fleet.Skew().Seconds() * 1000
}

func quantileMs(sortedMicroseconds []uint32, q float64) float64 {
	if len(sortedMicroseconds) == 0 {
		return 0
	}
	return float64(sortedMicroseconds[int(math.Ceil(q*float64(len(sortedMicroseconds))))-1]) / 1000
}
