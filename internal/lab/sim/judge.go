package sim

import (
	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/scenario"
)

// judge holds what the job's machines and customer saw against the promises, with the drills' checker and the audit.
func (w *world) judge(j *job) {
	evidence := check.Case{
		Fleet: check.FleetOf(w.cast), Terms: j.Terms, Merges: w.merges, Closures: append(w.shutOut(), w.closures...),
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
	w.say("%s drew by the keys %v and the manifest %v", j.Name, report.Cluster, report.Manifest) // Its seed follows from those two.
	if report.Verdict == audit.Failed {
		w.failf("%s: audit: %v", j.Name, report.Violation)
	}
	if view.State == scenario.Finished {
		w.count("jobs finished", 1)
	} else {
		w.count("jobs cancelled", 1)
	}
	w.judgeForbidden(j, view.Status.Overruns)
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
