package sim

import (
	"time"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/scenario"
)

// rolledBackFor is how long machines and customers try a cluster that was rolled back.
const rolledBackFor = 6 * time.Second

func (w *world) copyAllDisks() {
	for _, p := range w.ledgers {
		w.copies = append(w.copies, w.copyVolume(p.volume))
	}
	w.disksCopied.Store(time.Now().UnixNano())
	w.say("every ledger's disk is copied")
}

// rollBackAll puts every ledger back on its copy, which the cluster must find out.
func (w *world) rollBackAll() {
	_, err := w.operator.Invite(w.ctx, client.Owner, "latecomer") // so that the directory has surely moved on
	w.demand(err, "inviting")
	for _, j := range w.jobs {
		w.demand(j.Refresh(w.ctx), j.Name) // the last chance to hear of an overrun
	}
	w.note("all rolled back", namesOf(w.ledgers))
	w.rolledBack.Store(true)
	var restarts []func()
	for i, p := range w.ledgers {
		restarts = append(restarts, w.swapVolume(p, w.copies[i]))
	}
	w.rolledBackAt = time.Now()
	inTurn(restarts...)()
	for time.Since(w.rolledBackAt) < rolledBackFor {
		for _, j := range w.jobs {
			time.Sleep(lookEvery)
			w.demand(j.Sample(w.ctx), j.Name)
		}
	}
}

// judge holds what the job's machines and customer saw against the promises, with the drills' checker and the audit.
func (w *world) judge(j *job) {
	evidence := check.Case{
		Fleet: check.FleetOf(w.cast), Terms: j.Terms, Merges: w.merges, Closures: w.closures[:len(w.closures):len(w.closures)],
		Expect: check.Expectation{States: []client.State{client.Finished}},
	}
	if j.cancelled.Load() {
		evidence.Expect.States = append(evidence.Expect.States, client.Cancelled)
	}
	if w.rolledBack.Load() {
		evidence.Expect.States = []client.State{client.Held}
		if j.dealtSinceCopy.Load() {
			evidence.Closures = append(evidence.Closures, check.Closure{Since: w.rolledBackAt.UnixNano(), Cause: "every ledger was rolled back"})
		}
	}
	if w.plan.ending == allRestored && !j.after && w.judgeCutOff(j, &evidence) {
		return
	}
	w.demand(j.Testify(w.ctx, w.places, &evidence), j.Name)
	evidence.Log, evidence.Expect.Disputed = j.recorded(), j.tolerated
	w.demandVerdict(j, evidence)
	view := j.View()
	if view.Unserved != w.rolledBack.Load() {
		w.failf("%s: rollback: the cluster still serves the job", j.Name)
	}
	if view.Unserved {
		w.count("jobs stopped by a rollback", 1)
		return
	}
	report, err := j.Audit(w.ctx)
	w.demand(err, "auditing "+j.Name)
	if report.Verdict == audit.Failed {
		w.failf("%s: audit: %v", j.Name, report.Violation)
	}
	if view.State == scenario.Finished {
		w.count("jobs finished", 1)
	} else {
		w.count("jobs cancelled", 1)
	}
	w.count("overruns", len(view.Status.Overruns))
}

func (w *world) demandVerdict(j *job, evidence check.Case) {
	verdict, err := check.Judge(evidence)
	w.demand(err, j.Name)
	if len(verdict.Breaches) > 0 {
		w.failf("%s: %v", j.Name, verdict.Breaches)
	}
	j.grants = verdict.Grants
}
