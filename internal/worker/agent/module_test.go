package agent

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/saved"
)

// bare is an agent with a connection that carries nothing by itself.
func bare(config Config) *Agent {
	a := &Agent{config: config}
	a.assemble()
	a.link, a.loop.Advance = new(link), func(moment) {}
	return a
}

func TestAModulesDownloadPassesToTheJobsNextTaskAndEndsWithItsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const headerBytes = 4 + 1
		a, job, fetched := bare(Config{}), ident.Job{1}, make(chan []byte, 1)
		await := func() (stop func()) {
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				if wasm, err := a.fetcher.Module(ctx, job, spec.Hash{2}); err == nil {
					fetched <- wasm
				}
			}()
			synctest.Wait()
			return func() { cancel(); synctest.Wait() }
		}
		// exchange gives it one of a module's four bytes, and returns what it has had to say.
		exchange := func(offset uint32) (said []byte) {
			a.loop.Change(func() {
				a.link.out = a.fetcher.AskForModules(nil)
				piece := wire.Piece{Job: job, Item: wire.ModuleItem, Size: 4, Offset: offset, Data: []byte("wasm")[offset:][:1]}
				must.Get(0, a.handlePiece(piece.Append(nil)[headerBytes:], 0))
				said = a.link.out
			})
			return said
		}
		stop := await()
		exchange(0)
		stop()
		stop = await()
		if said := bytes.Join([][]byte{exchange(1), exchange(2), exchange(3)}, nil); len(said) > 0 || string(<-fetched) != "wasm" {
			t.Errorf("the next task did not go on with the download, but said %x", said)
		}
		stop()

		stop = await()
		exchange(0)
		stop()
		want := wire.Unwanted{Job: job, Group: wire.ModuleItem, Received: 6}
		if said := exchange(1); !bytes.Equal(said, want.Append(nil)) || a.awaitsInput() {
			t.Errorf("with no task left it said %x", said)
		}
	})
}

func TestATaskWhoseSavedWorkStaysUnreadSaysThatItWaits(t *testing.T) {
	folder := saved.Folder(t.TempDir())
	must.Get(0, folder.Write(saved.Task{Shard: 1}, 0, []byte("sealed"), false))
	a := bare(Config{Saved: folder})
	a.runner.Recover()
	l := a.lane(1)
	held := &task{lane: l, work: work{Shard: 1}}
	l.tasks = append(l.tasks, held)
	a.runner.Admit(&held.work)
	a.move(held, awaited)
	if soon, late := a.progress(l, time.Second), a.progress(l, 90*time.Second); len(soon) != 0 || len(late) != 1 || late[0].WorkedMillis != 0 {
		t.Errorf("it says %+v at first, and later %+v", soon, late)
	}
}
