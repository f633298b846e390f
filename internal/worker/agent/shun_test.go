package agent_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/edgetest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
	"capline/internal/worker/datacache"
	"capline/internal/worker/function"
)

// vanishing says that it has any data, at a path where a sandbox finds none.
type vanishing string

func (v vanishing) Hold(context.Context, spec.Data, datacache.Get) (string, error) {
	return filepath.Join(string(v), "gone"), nil
}

func (vanishing) Verify(context.Context, spec.Data) bool { return true }

func (vanishing) Lacks(spec.Data) int64 { return 0 }
func (vanishing) Doubt(spec.Data)       {}
func (vanishing) Intact(spec.Data) bool { return true }

func TestASoundJobFinishesBesideEachKindOfBadOne(t *testing.T) {
	t.Parallel()
	sound := functiontest.Example(t)
	for name, upload := range map[string]func(c *edgetest.Cluster) *edgetest.Job{
		"groups that do not open": func(c *edgetest.Cluster) *edgetest.Job {
			job := c.Upload(200, 100, nil)
			job.MistakeSecret()
			return job
		},
		"a module that is missing": func(c *edgetest.Cluster) *edgetest.Job {
			job := c.Upload(200, 100, nil)
			job.Function.Module = spec.Hash{1}
			return job
		},
		"a sandbox that cannot start": func(c *edgetest.Cluster) *edgetest.Job {
			job := c.Upload(200, 100, sound)
			job.Function.Data = spec.Data{SHA256: spec.Hash{1}, Bytes: 100, Index: spec.Hash{2}}
			return job
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := edgetest.Start(t)
			c.AddPlacer()
			bad := upload(c)
			bad.Held = 16
			c.Ledger.Open(bad)
			var unable atomic.Bool
			c.Ledger.SetFate(func(_ ident.Machine, request *exchange.Request) edgetest.Fate {
				if request.NoModules {
					unable.Store(true)
				}
				return edgetest.Answer
			})
			c.AddMachine(1, agent.Wary(agent.Config{Data: vanishing(t.TempDir())}))
			c.Await("the bad job is dealt", func() bool { return bad.Dealt() > 0 })

			good := c.Upload(20, 100, sound)
			good.Held = 16
			c.Ledger.Open(good)
			c.Await("the sound job is done", func() bool { return good.Reported(exchange.NoFailure) == 20 })
			if unable.Load() || len(c.Ledger.Gone()) > 0 {
				t.Errorf("the machine said that it was unable: %v. Its connection was lost %d times", unable.Load(), len(c.Ledger.Gone()))
			}
			if dealt := bad.Dealt(); dealt > 5 {
				t.Errorf("the bad job was charged %d times", dealt)
			}
		})
	}
}

func TestAJobsFaultIsTheMachinesOnceATrialFailsToo(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.Upload(40, 100, functiontest.Example(t))
	job.Function.Data = spec.Data{SHA256: spec.Hash{1}, Bytes: 100, Index: spec.Hash{2}}
	c.Ledger.Open(job)
	m := c.AddMachine(1, agent.CheckingWith(agent.Config{Data: vanishing(t.TempDir())}, func(context.Context) error { return function.ErrSandbox }))
	c.Await("it says that it is unable", func() bool { return m.Stats().State == agent.Unable })
}

func TestUnreadableTasksNeverKeepAllOfAMachinesPlacesAtAShard(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*edgetest.Cluster, *edgetest.Job){
		"groups that do not open": func(_ *edgetest.Cluster, job *edgetest.Job) { job.MistakeSecret() },
		"packs that are lost": func(c *edgetest.Cluster, job *edgetest.Job) {
			must.Get(0, c.Blobs.DeletePrefix(context.Background(), "jobs/"+job.ID.String()+"/packs"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := edgetest.Start(t)
			c.AddPlacer()
			bad, good := c.Upload(exchange.FirstHeld, 100, nil), c.Upload(20, 100, nil)
			spoil(c, bad)
			bad.Held, good.Held = exchange.FirstHeld, exchange.FirstHeld
			c.Ledger.Open(bad)
			c.AddMachine(1, agent.Config{Cores: 32})
			c.Await("the bad job has every place", func() bool { return bad.Dealt() == exchange.FirstHeld })
			c.Ledger.Open(good)
			good.AwaitResults(builtIn)
			if back := bad.Reported(exchange.Disowned); back != 1 {
				t.Errorf("it gave back %d tasks", back)
			}
		})
	}
}
