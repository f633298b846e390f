package control_test

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// A site is a cluster of real processes, with its operator and one customer.
type site struct {
	*localcluster.Cluster
	t                  testing.TB
	ctx                context.Context
	blobs              string
	operator, customer *client.Client
}

func newSite(t testing.TB, binary string) *site {
	return newSiteOn(t, binary, filepath.Join(t.TempDir(), "blobs"))
}

func newSiteOn(t testing.TB, binary, blobs string) *site {
	s := &site{t: t, ctx: t.Context(), blobs: blobs}
	s.Cluster = clustertest.Start(t, localcluster.Options{Binary: binary, Blobs: s.blobs})
	s.operator, s.customer = s.connect(s.OperatorToken), s.connect(s.CustomerToken)
	return s
}

// must is for steps that are not what a test is about.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) expect(code api.Code, what string, err error) {
	s.t.Helper()
	if api.CodeOf(err) != code {
		s.t.Errorf("%s gave %q (%v), and not %q", what, api.CodeOf(err), err, code)
	}
}

func errOf[T any](_ T, err error) error { return err }

func (s *site) connect(token string) *client.Client {
	c := must(client.New(token, client.Options{}))
	s.t.Cleanup(c.Close)
	return c
}

func (s *site) invite(role api.Role, names ...string) []api.Invitation {
	s.t.Helper()
	invitations, err := s.operator.Invite(s.ctx, role, names...)
	s.check(err)
	return invitations
}

func ownerNames(count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprint("owner-", i)
	}
	return names
}

// A volunteer is one owner's machine, which takes workTime over each task.
type volunteer struct {
	// lastAsked is when it sent the latest request that got keys, in Unix nanoseconds.
	lastAsked atomic.Int64
}

func (s *site) startFleet(owners int, workTime time.Duration) []*volunteer {
	var fleet []*volunteer
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	for _, invitation := range s.invite(api.Owner, ownerNames(owners)...) {
		identity, err := agent.Enroll(s.ctx, must(agent.NewIdentity(invitation.Token.Encode())))
		s.check(err)
		v := &volunteer{}
		machine := must(agent.New(identity, agent.Config{Fresh: true, Hooks: agent.Hooks{
			Granted: func(asked time.Time, _ ident.Job, _ []exchange.Grant) { v.lastAsked.Store(asked.UnixNano()) },
			Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
				time.Sleep(workTime)
				result, failure := run()
				return result, failure, true
			},
		}}))
		running.Go(func() { _ = machine.Run(s.ctx) })
		fleet = append(fleet, v)
	}
	return fleet
}

func (s *site) seal(groups int, share float64) (*client.Job, client.Input) {
	documents := make([][]client.Document, groups)
	for i := range documents {
		documents[i] = []client.Document{{ID: fmt.Sprint(i), Bytes: fmt.Append(nil, "document ", i)}}
	}
	input := client.InputOf(documents)
	return must(client.NewJob(s.t.TempDir(), input, client.JobOptions{Cap: client.Percent(100 * share), NoCombine: true, FreshBudget: true})), input
}

func (s *site) submit(groups int, share float64) *client.Job {
	s.t.Helper()
	job, input := s.seal(groups, share)
	s.check(errOf(s.customer.Submit(s.ctx, job, input, nil)))
	return job
}

// await polls a job until it satisfies done. Every poll must succeed.
func (s *site) await(job *client.Job, done func(client.JobStatus) bool) client.JobStatus {
	s.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(5 * time.Millisecond) {
		status, err := s.customer.Status(s.ctx, job.ID())
		if s.check(err); done(status) {
			return status
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting, at %+v", status)
		}
	}
}

func archived(status client.JobStatus) bool { return status.Archived }

func (s *site) results(job *client.Job) (map[ident.Task]string, error) {
	results := map[ident.Task]string{}
	for result, err := range s.customer.SealedResults(s.ctx, job.ID(), ident.GroupTask(0)) {
		if err != nil {
			return nil, err
		}
		results[result.Task] = string(result.Sealed)
	}
	return results, nil
}

// TestCluster builds the binary once, and gives each claim a cluster of its own.
func TestCluster(t *testing.T) {
	binary := clustertest.Binary(t)
	for name, claim := range map[string]func(*site){
		"AnotherCustomersJobDoesNotExist":             anotherCustomersJobDoesNotExist,
		"BadInputIsRefusedAndChangesNothing":          badInputIsRefusedAndChangesNothing,
		"AReplayedCallChangesNothing":                 aReplayedCallChangesNothing,
		"ResultsNeverFlickerWhileJobsMoveAndNodesDie": resultsNeverFlicker,
		"AnArchivedJobReportsLaterMerges":             anArchivedJobReportsLaterMerges,
		"ARecentArchiveThatIsDamagedIsWrittenAgain":   aRecentArchiveThatIsDamagedIsWrittenAgain,
		"ADamagedArchiveIsAClearError":                aDamagedArchiveIsAClearError,
		"DeletingRemovesEveryBlobAndKeepsTheID":       deletingRemovesEveryBlob,
		"AJobDeletedDuringItsUploadLeavesNoPack":      aJobDeletedDuringItsUploadLeavesNoPack,
		"OnlyUploadsLongGivenUpAreRemoved":            onlyUploadsLongGivenUpAreRemoved,
		"ASweepLeavesAnotherClustersJob":              func(s *site) { aSweepLeavesAnotherClustersJob(s, newSiteOn(s.t, binary, s.blobs)) },
		"AJobIsDealtAsFarAsItIsUploaded":              aJobIsDealtAsFarAsItIsUploaded,
		"AnUploadThatStaysBrokenOffEndsItsJob":        anUploadThatStaysBrokenOffEndsItsJob,
		"ARevocationStopsKeysOnceAcknowledged":        aRevocationStopsKeys,
		"ALongReplyComesWhole":                        aLongReplyComesWhole,
		"EveryLedgerAnswersACall":                     everyLedgerAnswersACall,
		"HealthIsAnsweredWithoutAQuorum":              healthIsAnsweredWithoutAQuorum,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			claim(newSite(t, binary))
		})
	}
}
