package ledger_test

import (
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// submitNoGroups opens a job by plain calls. With an input it is a rerun of that.
func (r *rig) submitNoGroups(terms job.Terms, input *api.JobStatus, inputSecret api.Secret) (api.JobStatus, api.Secret) {
	ctx, caller, secret := r.t.Context(), r.customer.Caller(), api.NewSecret()
	prepared := must.Get(api.Prepare.Call(ctx, caller, api.PrepareRequest{Secret: secret}))
	manifest := pack.Manifest{Job: prepared.Job, Terms: terms, Incarnation: prepared.Incarnation}
	if input != nil {
		manifest.Rerun = &pack.Source{Job: input.ID, Manifest: input.Manifest}
	} else {
		must.Get(api.PutList.Call(ctx, caller, api.ListPart{Job: prepared.Job, Sealed: []byte{1}}))
	}
	data, hash, err := manifest.Encode()
	check(r.t, err)
	r.putBlob(0, prepared.Ticket, pack.Manifests.Key(prepared.Job, hash), data)
	return must.Get(api.Submit.Call(ctx, caller, api.SubmitRequest{Secret: secret, Manifest: hash, Input: inputSecret})), secret
}

func TestAJobOfNoGroupsFinishesWithNoOwnersAndIsAuditedRunAgainAndDeleted(t *testing.T) {
	m := newMatter(t)
	ctx, caller := t.Context(), m.customer.Caller()
	terms := must.Get(client.NewJob(t.TempDir(), documents(30), client.JobOptions{Cap: client.Percent(100)})).Terms()
	terms.Groups, terms.Documents, terms.Cap = 0, 0, 0
	if plan := must.Get(api.Plan.Call(ctx, caller, api.PlanRequest{Terms: terms, Cores: true})); plan != (job.Plan{}) || !terms.RunsNow(0, 0) {
		t.Errorf("the plan is %+v", plan)
	}
	must.Get(api.HasRoom.Call(ctx, caller, api.RoomRequest{Terms: terms}))

	ends := func(id ident.Job) {
		t.Helper()
		var status api.JobStatus
		m.await("an archive", func() bool {
			status = must.Get(caller.Status(ctx, id))
			return status.Archived
		})
		if status.State != job.Finished || status.OpenedMs == 0 || status.EndedMs < status.OpenedMs || status.ExposureIncomplete {
			t.Errorf("the status is %+v", status)
		}
		if report, _, err := audit.Job(ctx, m.customer, audit.Known{Job: id}); err != nil || report.Verdict != audit.Verified {
			t.Errorf("the audit gives %+v, %v", report, err)
		}
	}
	first, secret := m.submitNoGroups(terms, nil, api.Secret{})
	if first.State != job.Finished {
		t.Errorf("it opens as %v", first.State)
	}
	ends(first.ID)
	var reruns []ident.Job
	for range 2 {
		if plan := must.Get(api.PlanRerun.Call(ctx, caller, api.PlanRerunRequest{Job: first.ID, Terms: terms})); plan.OwnersMissing > 0 {
			t.Errorf("the rerun's plan is %+v", plan)
		}
		rerun, _ := m.submitNoGroups(terms, &first, secret)
		ends(rerun.ID)
		reruns = append(reruns, rerun.ID)
	}
	m.merge(m.enroll(false), m.enroll(false))
	check(t, m.customer.Delete(ctx, reruns[1]))
	ends(reruns[0])
	for _, id := range []ident.Job{reruns[0], first.ID} {
		check(t, m.customer.Delete(ctx, id))
	}
}
