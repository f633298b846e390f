package sim

import (
	"context"
	"encoding/json"
	"iter"
	"math"
	"slices"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/migrate/job"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A view is everything that a customer can read of a job, at one instant between asked and answered.
type view struct {
	asked, answered moment
	status          job.Status
	exposures       []job.Exposure
	results         []job.Result
	transcript      [][]byte
}

func viewOf(j *job.Job, asked moment) *view {
	v := &view{asked: asked, status: j.Status(), exposures: j.Exposures(), transcript: slices.Clone(j.Transcript())}
	for _, first := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		page, _, _ := j.Results(first, math.MaxInt)
		check(job.ReadResults(page, func(result job.Result) error {
			v.results = append(v.results, result)
			return nil
		}))
	}
	return v
}

// checkView takes a read as it leaves a ledger.
func (c *customer) checkView(v *view) {
	v.answered = c.witness.now()
	c.note("read", "job", c.id, "state", v.status.State, "hold", v.status.Hold, "results", len(v.results))
	if v.status.Terms != c.terms || v.status.Limit > c.terms.Cap/max(1, c.terms.MergeMargin) {
		c.Failf("held, never widened: job %v was submitted on %+v, and runs on %+v with a limit of %d", c.id, c.terms, v.status.Terms, v.status.Limit)
	}
	if v.status.State == job.Held && (v.status.Reason == "" || v.status.Hold == job.HoldOwners && v.status.OwnersMissing < 1) {
		c.Failf("held, never widened: job %v is held without saying for what: %+v", c.id, v.status)
	}
	for _, result := range v.results {
		c.checkResult(result)
		c.checkIndependent(v, result)
	}
	for _, earlier := range c.record.viewsBefore(v.asked) {
		c.checkFollows(earlier, v)
	}
	c.checkExposures(v)
	c.record.views, c.record.status = append(c.record.views, v), v.status
}

// checkFollows holds a read to one that was answered before it was asked.
func (c *customer) checkFollows(earlier, v *view) {
	rest := v.results
	for _, result := range earlier.results {
		at := slices.IndexFunc(rest, func(r job.Result) bool { return r.Task == result.Task })
		if at < 0 {
			c.Failf("one result: the result of task %v of job %v has vanished", result.Task, c.id)
			return
		}
		rest = rest[at+1:]
	}
	was, is := earlier.status, v.status
	if was.State.Ended() && is.State != was.State || is.Grants < was.Grants || is.LargestExposure < was.LargestExposure {
		c.Failf("one result: job %v has gone back from %+v to %+v", c.id, was, is)
	}
	if n := len(earlier.transcript); len(v.transcript) < n || !slices.EqualFunc(earlier.transcript, v.transcript[:n], slices.Equal) {
		c.Failf("transcript: that of job %v does not carry on from one that was shown before", c.id)
	}
}

// checkExposures demands that the status owns up to all that each owner was sent before the read.
func (c *customer) checkExposures(v *view) {
	for _, e := range c.operator.enrolled {
		o := c.witness.ownerOf(e, v.asked)
		if o.members[0] != e {
			continue
		}
		read := c.record.groupsOf(o, func(r release) bool { return r.sent < v.asked })
		if len(read) > int(v.status.LargestExposure) {
			c.Failf("cap: the owner %v has keys to %d groups of job %v, whose largest exposure is shown as %d", o.members, len(read), c.id, v.status.LargestExposure)
		}
		// While a merge is pending, the ledger may already list the owner under a lower enrollment.
		shown := slices.IndexFunc(v.exposures, func(x job.Exposure) bool { return x.Owner == e })
		absorbed := !c.operator.quietSince(v.asked) &&
			slices.ContainsFunc(v.exposures, func(x job.Exposure) bool { return x.Owner < e && int(x.Groups) >= len(read) })
		if shown >= 0 && int(v.exposures[shown].Groups) < len(read) || shown < 0 && len(read) > 0 && !absorbed {
			c.Failf("cap: the owner %v has keys to %d groups of job %v, and the exposures shown are %v", o.members, len(read), c.id, v.exposures)
		}
		if len(read) <= int(c.terms.Cap) {
			continue
		}
		at := slices.IndexFunc(v.status.Overruns, func(overrun job.Overrun) bool { return slices.Contains(overrun.Enrollments, e) })
		if at < 0 || slices.ContainsFunc(read, func(group uint32) bool { return !slices.Contains(v.status.Overruns[at].Groups, group) }) {
			c.Failf("held, never widened: the owner %v has keys to groups %v of job %v, over its cap, and the overruns shown are %+v", o.members, read, c.id, v.status.Overruns)
		} else if v.status.State == job.Running && !v.status.Overruns[at].Acknowledged {
			c.Failf("held, never widened: job %v runs on although the owner %v is over its cap", c.id, o.members)
		}
	}
}

// checkIndependent demands that a result which is not marked stands on enough owners, by every acknowledged merge.
func (c *customer) checkIndependent(v *view, result job.Result) {
	if result.Failure != exchange.NoFailure || result.Disputed || slices.Contains(v.status.Dependent, result.Task) {
		return
	}
	independent := slices.DeleteFunc(c.backers(result, v.asked), func(o owner) bool {
		return slices.ContainsFunc(result.Inputs, func(group uint32) bool {
			task := ident.GroupTask(group)
			return slices.ContainsFunc(c.record.reporters[vote{task, string(c.record.results[task].Sealed)}], o.has)
		})
	})
	if len(independent) < c.terms.Quorum() {
		c.Failf("independence: task %v of job %v is shown as sound, and only the owners %v vouch for it", result.Task, c.id, independent)
	}
}

// audit runs the customer's own audit on a view.
func (c *customer) audit(v *view) {
	known := audit.Known{Job: c.id, Manifests: []ident.Hash{c.order.Manifest}}
	report, _, err := audit.Job(context.Background(), audited{c, v}, known)
	check(err)
	c.note("audit "+string(report.Verdict), "job", c.id)
	if report.Verdict == audit.Failed {
		c.Failf("audit: job %v breaks the rule on %s: %v", c.id, report.Violation.Rule, report.Violation)
	}
}

// audited is an audit.Cluster that answers from one view.
type audited struct {
	customer *customer
	view     *view
}

func (a audited) Transcript(_ context.Context, id ident.Job) (client.Transcript, error) {
	c, records := a.customer, a.view.transcript
	checkpoint, err := c.signer.Checkpoint(id, records)
	head := client.TranscriptHead{
		Checkpoint: checkpoint, Records: len(records), Proof: c.proof, Manifest: c.manifest, Attest: must.Get(json.Marshal(c.signer.Public())),
	}
	return client.Transcript{Head: head, Records: records}, err
}

func (a audited) Status(context.Context, ident.Job) (client.JobStatus, error) {
	return client.JobStatus{Status: a.view.status}, nil
}

func (a audited) SealedResults(_ context.Context, _ ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	return func(yield func(job.Result, error) bool) {
		for _, result := range a.view.results {
			if result.Task.IsCombine() == from.IsCombine() && result.Task >= from && !yield(result, nil) {
				return
			}
		}
	}
}
