package control_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"time"

	"capline/client"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// jobCalls makes every call that names a job.
func (s *site) jobCalls(c *api.Caller, id ident.Job) map[string]error {
	ref := api.JobRef{Job: id}
	return map[string]error{
		"status":     errOf(api.Status.Call(s.ctx, c, ref)),
		"exposures":  errOf(api.Exposures.Call(s.ctx, c, api.ExposuresRequest{Job: id})),
		"results":    errOf(api.Results.Call(s.ctx, c, api.ResultsRequest{Job: id})),
		"transcript": errOf(api.Transcript.Call(s.ctx, c, ref)),
		"records":    errOf(api.Records.Call(s.ctx, c, api.RecordsRequest{Job: id})),
		"resume":     errOf(api.Resume.Call(s.ctx, c, api.ResumeRequest{Job: id})),
		"cancel":     errOf(api.Cancel.Call(s.ctx, c, ref)),
		"delete":     errOf(api.Delete.Call(s.ctx, c, ref)),
	}
}

func anotherCustomersJobDoesNotExist(s *site) {
	// The owner has number 1, as the job's customer does.
	owner := api.NewCaller(s.invite(api.Owner, "owner")[0].Token)
	rival := s.connect(s.invite(api.Customer, "rival")[0].Token.Encode())
	live, ended := s.submit(10, 1), s.submit(10, 1)
	s.check(errOf(s.customer.Cancel(s.ctx, ended.ID())))
	s.await(ended, archived)

	never := ident.Job{1}
	unknown := s.jobCalls(rival.Caller(), never)
	for _, id := range []ident.Job{live.ID(), ended.ID()} {
		for call, err := range s.jobCalls(rival.Caller(), id) {
			s.expect(api.NotFound, "a rival's "+call, err)
			if want := strings.ReplaceAll(unknown[call].Error(), never.String(), id.String()); err == nil || err.Error() != want {
				s.t.Errorf("%s says %q of a job that exists, and %q otherwise", call, err, want)
			}
		}
		for call, err := range s.jobCalls(owner, id) {
			s.expect(api.Forbidden, "a volunteer's "+call, err)
		}
		s.expect(api.Forbidden, "the operator's audit", errOf(s.operator.Transcript(s.ctx, id)))
		s.expect(api.Forbidden, "the operator's results", errOf(api.Results.Call(s.ctx, s.operator.Caller(), api.ResultsRequest{Job: id})))
	}
	s.expect(api.Forbidden, "a customer's invitation", errOf(rival.Invite(s.ctx, api.Operator, "me")))
	s.expect(api.Forbidden, "a customer's cluster status", errOf(api.ClusterStatus.Call(s.ctx, rival.Caller(), api.None{})))
	if theirs, all := must(rival.Jobs(s.ctx)), must(s.operator.Jobs(s.ctx)); len(theirs) != 0 || len(all) != 2 || all[0].State != job.Held {
		s.t.Errorf("the rival sees %+v, and the operator %+v", theirs, all)
	}
}

func badInputIsRefusedAndChangesNothing(s *site) {
	operator, customer := s.operator.Caller(), s.customer.Caller()
	owner := api.NewCaller(s.invite(api.Owner, "owner")[0].Token)
	before := must(s.operator.WhoAmI(s.ctx)).Now

	stranger := customer.Token()
	stranger.Secret = api.NewSecret()
	s.expect(api.Unauthorized, "an unknown token", errOf(api.WhoAmI.Call(s.ctx, api.NewCaller(stranger), api.None{})))
	s.expect(api.Invalid, "an unknown call", errOf(api.Method[int, int]{Name: "widen-cap"}.Call(s.ctx, operator, 1)))
	s.expect(api.Invalid, "a garbled request", errOf(api.Method[string, int]{Name: "status"}.Call(s.ctx, customer, "x")))
	s.expect(api.Invalid, "an empty plan", errOf(api.Plan.Call(s.ctx, customer, api.PlanRequest{})))
	s.expect(api.Invalid, "no secret", errOf(api.Submit.Call(s.ctx, customer, api.SubmitRequest{})))
	s.expect(api.Incomplete, "no upload", errOf(api.Submit.Call(s.ctx, customer, api.SubmitRequest{Secret: api.NewSecret()})))
	s.expect(api.Invalid, "no key", errOf(api.Enroll.Call(s.ctx, owner, api.MachineRef{})))
	s.expect(api.Invalid, "an unusable key", errOf(api.Enroll.Call(s.ctx, owner, api.MachineRef{Key: ident.Hash{1}})))
	s.expect(api.Invalid, "an unknown role", errOf(s.operator.Invite(s.ctx, "king", "x")))
	s.expect(api.Conflict, "a taken name", errOf(s.operator.Invite(s.ctx, api.Owner, "new", "owner")))
	s.expect(api.NotFound, "a mistyped merge", errOf(s.operator.Merge(s.ctx, "owner", "ownr")))
	s.expect(api.Invalid, "a huge merge", errOf(s.operator.Merge(s.ctx, ownerNames(api.MaxBatch+1)...)))
	s.expect(api.Invalid, "an unknown standing", s.operator.SetStanding(s.ctx, api.StandingRequest{Standing: api.Left, Machines: []ident.Machine{1}}))
	tooSmall, input := s.seal(10, 0.005)
	s.expect(api.Refused, "a cap of no groups", errOf(s.customer.Submit(s.ctx, tooSmall, input, nil)))
	for _, body := range [][]byte{nil, []byte("not an envelope"), make([]byte, api.MaxCall+1)} {
		// A server may hang up on a body that is too large before its answer can be read.
		if status, err := s.post(body); err == nil && status == http.StatusOK {
			s.t.Errorf("%d bytes of rubbish were answered", len(body))
		}
	}
	if after := must(s.operator.WhoAmI(s.ctx)).Now; after != before {
		s.t.Errorf("the directory went from version %d to %d", before.Version, after.Version)
	}
}

func (s *site) post(body []byte) (status int, err error) {
	response, err := s.operator.Caller().HTTP().Post("https://"+s.Placers[0].Addr+api.CallPath, "", bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

// A recorder keeps the sealed calls that pass, as any placer could.
type recorder struct {
	next  http.RoundTripper
	calls [][]byte
}

func (r *recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	r.calls = append(r.calls, must(io.ReadAll(must(request.GetBody()))))
	return r.next.RoundTrip(request)
}

func aReplayedCallChangesNothing(s *site) {
	tape := &recorder{next: s.operator.Caller().HTTP().Transport}
	taped := func(token api.Token) *api.Caller { return api.NewCallerWith(token, &http.Client{Transport: tape}) }
	operator, customer := taped(s.operator.Caller().Token()), taped(s.customer.Caller().Token())
	set := func(standing api.Standing, name string) {
		s.check(errOf(api.SetStanding.Call(s.ctx, operator, api.StandingRequest{Standing: standing, Role: api.Owner, Names: []string{name}})))
	}
	sealed, input := s.seal(10, 1)
	s.expect(api.NotFound, "an early cancel", errOf(api.Cancel.Call(s.ctx, customer, api.JobRef{Job: sealed.ID()})))
	s.expect(api.NotFound, "an early delete", errOf(api.Delete.Call(s.ctx, customer, api.JobRef{Job: sealed.ID()})))
	s.expect(api.NotFound, "an early merge", errOf(api.Merge.Call(s.ctx, operator, api.MergeRequest{Names: []string{"a", "b"}})))
	s.check(errOf(s.customer.Submit(s.ctx, sealed, input, nil)))
	owner := taped(must(operator.Invite(s.ctx, api.Owner, "a", "b", "c"))[0].Token)
	seed := api.NewSecret()
	s.check(errOf(owner.Enroll(s.ctx, seed)))
	s.check(errOf(api.Leave.Call(s.ctx, owner, api.MachineOf(seed))))
	set(api.Suspended, "b")
	set(api.Active, "b")
	set(api.Active, "c")
	set(api.Suspended, "c")

	before := must(s.operator.WhoAmI(s.ctx)).Now
	for _, call := range tape.calls {
		if status, err := s.post(call); err != nil || status != http.StatusOK {
			s.t.Fatalf("a replay was not delivered: %d, %v", status, err)
		}
	}
	after, status := must(s.operator.WhoAmI(s.ctx)).Now, must(s.customer.Status(s.ctx, sealed.ID()))
	if after != before || status.State != job.Held {
		s.t.Errorf("the directory went from version %d to %d, and the job is %s", before.Version, after.Version, status.State)
	}
}

func aRevocationStopsKeys(s *site) {
	fleet := s.startFleet(6, 20*time.Millisecond)
	running := s.submit(5000, 1)
	s.await(running, func(status client.JobStatus) bool { return status.Owners == 6 })

	s.check(s.operator.SetStanding(s.ctx, api.StandingRequest{Standing: api.Revoked, Role: api.Owner, Names: []string{"owner-0"}}))
	s.check(s.operator.SetStanding(s.ctx, api.StandingRequest{Standing: api.Suspended, Machines: []ident.Machine{2}}))
	acknowledged := time.Now().UnixNano()
	from := must(s.customer.Status(s.ctx, running.ID())).Grants
	s.await(running, func(status client.JobStatus) bool { return status.Grants > from+500 })
	for i, v := range fleet[:2] {
		if v.lastAsked.Load() > acknowledged {
			s.t.Errorf("machine %d got keys after it was barred", i+1)
		}
	}

	name := must(s.customer.WhoAmI(s.ctx)).Name
	s.check(s.operator.SetStanding(s.ctx, api.StandingRequest{Standing: api.Revoked, Role: api.Customer, Names: []string{name}}))
	s.expect(api.Barred, "a revoked customer's call", errOf(s.customer.Status(s.ctx, running.ID())))
	if status := must(s.operator.Status(s.ctx, running.ID())); status.State != job.Cancelled {
		s.t.Errorf("a revoked customer's job is %s", status.State)
	}
}

func everyLedgerAnswersACall(s *site) {
	token := s.customer.Caller().Token()
	for _, ledger := range s.Ledgers {
		sealed, key, err := api.SealCall(token.Cluster.Envelope, api.Call{Method: api.WhoAmI.Name, Token: token.Secret, Body: []byte("{}")})
		s.check(err)
		var who api.Who
		if err := key.Open(must(s.Mesh.PostTo(s.ctx, ledger.Addr, api.CallPath, sealed)), &who); err != nil || api.AttestPin(who.Attest) != token.Cluster.Attest {
			s.t.Errorf("%s answered %+v, %v", ledger.Name, who, err)
		}
	}
}

func healthIsAnsweredWithoutAQuorum(s *site) {
	s.Ledgers[0].Kill()
	s.Ledgers[1].Kill()
	health, err := api.ClusterStatus.Call(s.ctx, s.operator.Caller(), api.None{})
	if s.check(err); !strings.Contains(strings.Join(health.Problems(), "\n"), "ledger 2 does not answer") {
		s.t.Errorf("the problems are %q", health.Problems())
	}
}
