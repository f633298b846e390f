package agent_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/edgetest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
	"capline/internal/worker/saved"
)

// A turnstile lets so many pieces finish, each long enough to be saved, and holds the others until their machine stops.
type turnstile struct{ pass, ran, held atomic.Int32 }

func (s *turnstile) config(pass int32, cores int, folder saved.Folder) agent.Config {
	s.pass.Store(pass)
	piece := func(ctx context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
		if s.pass.Add(-1) < 0 {
			s.held.Add(1)
			<-ctx.Done()
			return
		}
		time.Sleep(300 * time.Millisecond)
		run()
		s.ran.Add(1)
	}
	return agent.Config{Cores: cores, Saved: folder, Hooks: agent.Hooks{Piece: piece, Each: func(ident.Job) bool { return true }}}
}

func fiveSecrets(group uint32) (docs [][]byte) {
	for place := range 5 {
		docs = append(docs, fmt.Appendf(nil, "confidential %d of %d%s", place, group, strings.Repeat("!", 40*place)))
	}
	return docs
}

func startLongJob(t *testing.T, groups uint32) (*edgetest.Cluster, *edgetest.Job, saved.Folder) {
	t.Parallel()
	folder := saved.Folder(t.TempDir())
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.UploadGroups(groups, nil, fiveSecrets)
	job.Held = exchange.MaxHeld
	c.Ledger.Open(job)
	return c, job, folder
}

func awaitEmpty(c *edgetest.Cluster, folder saved.Folder) {
	c.Await("the saved work is deleted", func() bool { return len(must.Get(os.ReadDir(string(folder)))) == 0 })
}

func TestAMachineTakesOnlyTheTasksThatFillItsCores(t *testing.T) {
	c, job, folder := startLongJob(t, 20)
	var s turnstile
	c.AddMachine(1, s.config(0, 12, folder))
	c.Await("every core has a piece", func() bool { return s.held.Load() == 12 })
	if got := job.Dealt(); got != 3 {
		t.Errorf("12 cores took %d tasks of five documents", got)
	}
}

func TestARestartCarriesOnAndTellsTheShardHowFarItIs(t *testing.T) {
	c, job, folder := startLongJob(t, 1)
	var s turnstile
	first := c.AddMachine(1, s.config(3, 1, folder))
	c.Await("three documents are finished", func() bool { return s.held.Load() == 1 })
	first.Stop()
	var told atomic.Bool
	c.Ledger.SetFate(func(_ ident.Machine, q *exchange.Request) edgetest.Fate {
		if len(q.Progress) == 1 && q.Progress[0].Job == job.ID && q.Progress[0].Done > exchange.AllDone/2 && q.Progress[0].LeftMillis > 0 {
			told.Store(true)
		}
		return edgetest.Answer
	})
	second := c.AddMachine(1, s.config(0, 1, folder))
	c.Await("the shard has heard", told.Load)
	second.Stop()
	c.AddMachine(1, s.config(5, 4, folder))
	job.AwaitResults(builtIn)
	if awaitEmpty(c, folder); s.ran.Load() != 5 {
		t.Errorf("five documents took %d runs", s.ran.Load())
	}
}

func TestWorkOnATaskThatClosedMeanwhileIsDeletedAtTheNextStart(t *testing.T) {
	c, job, folder := startLongJob(t, 1)
	var s turnstile
	first := c.AddMachine(1, s.config(1, 1, folder))
	c.Await("a document is saved", func() bool { return len(must.Get(folder.Tasks())) == 1 })
	first.Stop()
	c.Ledger.Cancel(job)
	// After an outage a placer hears of the shards one by one.
	unheard := saved.Task{Shard: 9}
	must.Get(0, folder.Write(unheard, 0, nil, false))
	second := c.AddMachine(1, s.config(0, 1, folder))
	c.Await("the cancelled task's work is deleted", func() bool { return len(must.Get(folder.Tasks())) < 2 })
	second.Stop()
	if left := must.Get(folder.Tasks()); !slices.Equal(left, []saved.Task{unheard}) {
		t.Errorf("it has kept %v, and not just the work for a shard that has yet to answer", left)
	}
}

func TestTheDiskShowsNoDocumentRecordOrKeyNorARecordsLength(t *testing.T) {
	t.Parallel()
	wasm, folder := functiontest.Reactor(t, functiontest.Alone), saved.Folder(t.TempDir()) // Its records repeat their documents.
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.UploadGroups(1, wasm, fiveSecrets)
	job.Function.Format = spec.OneByOne
	c.Ledger.Open(job)
	var s turnstile
	config, secrets := s.config(4, 1, folder), [][]byte{[]byte("confidential"), []byte("!!!!!!!!")}
	config.Hooks.Granted = func(_ time.Time, id ident.Job, grants []exchange.Grant) {
		group, result := grants[0].Key, keys.GroupKey(grants[0].Key).Result(id, id)
		secrets = append(secrets, group[:8], result[:8])
	}
	m := c.AddMachine(1, config)
	c.Await("four documents are finished", func() bool { return s.held.Load() == 1 })
	m.Stop()
	files, lengths := must.Get(filepath.Glob(filepath.Join(string(folder), "*", "*"))), map[int]bool{}
	written := must.Get(json.Marshal(m.Identity()))
	for _, path := range files {
		content := must.Get(os.ReadFile(path))
		written, lengths[len(content)] = slices.Concat(written, []byte(path), content), true
	}
	for _, secret := range secrets {
		if bytes.Contains(written, secret) || bytes.Contains(written, hex.AppendEncode(nil, secret)) {
			t.Errorf("the disk has %q", secret)
		}
	}
	if len(files) != 4 || len(lengths) != 1 {
		t.Errorf("%d files have the lengths %v", len(files), lengths)
	}
}
