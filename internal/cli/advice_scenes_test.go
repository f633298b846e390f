package cli

import (
	"fmt"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/cli/jobtext"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/job"
)

func newAdvisedCustomer(t *testing.T) *heldJob {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	return &heldJob{idleCustomer: newIdleCustomer(t)}
}

func (h *heldJob) probe() string { return h.module(functiontest.Reactor(h.t, functiontest.Probe)) }

func TestTheAdviceForAJobThatEndedIncompleteWorks(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.join(8, nil)
	h.send(6, []string{"panic"}, "--cap", "100%", "--no-combine", "--function", h.probe())
	h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Archived })
	shown := h.shown()
	if len(shown) != 3 {
		t.Fatalf("it shows %q", shown)
	}
	h.obey(shown["results --summary"])
	h.exited(exitIncomplete, "the function crashed")
	h.obey(shown["rerun --failed --function FILE"])
	isWholeInARerun(h)
	h.obey(shown["finish PATH --function FILE"])
	isWholeHere(h)
}

func TestTheAdvisedInvitationsLetAJobThatRequiresATagGoOn(t *testing.T) {
	h := newAdvisedCustomer(t)
	asOperator := " --token " + h.operator.Caller().Token().Encode()
	h.run(exitOK, strings.Fields("invite absent --tag nda"+asOperator)...)
	h.send(6, nil, "--cap", "100%", "--no-combine", "--require", "nda")
	h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Hold == job.HoldOwners })
	for _, name := range []string{"ann", "bob"} {
		command := strings.Replace(jobtext.Invite(h.was), "NAME", name, 1) + asOperator
		h.startMachine(strings.TrimSpace(h.run(exitOK, strings.Fields(command)[1:]...)), nil)
	}
	h.awaitJob(func(s client.JobStatus) bool { return s.State == client.Finished })
}

func TestAHoldSaysBeforeTheCancelThatARerunHasNoRoom(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.join(8, nil)
	var texts []string
	for i := range 120 {
		texts = append(texts, fmt.Sprint("panic ", i))
	}
	h.send(len(texts), texts, "--cap", "32%", "--no-combine", "--function", h.probe())
	h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Hold == job.HoldFailing })
	expectWords(t, h.run(exitOK, "status", "mail"), "WOULD BE HELD")
	h.obey(h.shown()["cancel && rerun --failed --function FILE"] + " --dry-run")
	h.exited(exitHeld, "The rerun would be held")
}

func TestAJobThatNoMachineHasTheMemoryForIsHeldAsItsPlanSays(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.memory = 256 << 20
	h.join(4, nil)
	terms := []string{"--cap", "100%", "--function", h.probe(), "--function-memory", "2048"}
	plan := poll(h, func(p client.Plan) bool { return p.OwnersTooSmall == 4 }, append([]string{"plan", "--groups", "6"}, terms...)...)
	h.send(6, nil, terms...)
	if s := h.awaitJob(func(s client.JobStatus) bool { return s.Stalled || s.State == client.Held }); s.Hold != job.HoldOwners || s.OwnersMissing != plan.OwnersMissing {
		t.Errorf("the plan lacks %d owners, and the job is %s for %d: %s", plan.OwnersMissing, s.State, s.OwnersMissing, s.Reason)
	}
}
