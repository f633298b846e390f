//go:build unix

package ledger_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// A slowClaim is a store that lets something happen before it takes a host's first claim.
type slowClaim struct {
	blob.Store
	meanwhile func()
}

func (s slowClaim) Create(ctx context.Context, key string, value []byte) error {
	if strings.Contains(key, "/moves/") {
		s.meanwhile()
	}
	return s.Store.Create(ctx, key, value)
}

// startBeside runs a folder's ledger on a port of its own, and returns the path of its log.
func (r *rig) startBeside(folder string, beforeClaim func()) (logPath string) {
	config, log := must.Get(setup.LoadLedger(folder)), must.Get(os.Create(filepath.Join(r.t.TempDir(), "log")))
	config.Listen, config.Metrics = "127.0.0.1:0", ""
	store := setup.GuardStore(slowClaim{must.Get(blob.Open(config.Blobs)), beforeClaim}, config.Blobs, config.Vault().Root())
	logger := slog.New(slog.NewTextHandler(log, nil))
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	running.Go(func() {
		logger.Info("stopped", "error", ledger.RunIn(r.t.Context(), config, ledger.Surroundings{Store: store, Listen: net.Listen}, logger))
		_ = log.Close()
	})
	return log.Name()
}

// takeOverWhile holds a new host's first claim back until meanwhile has run, and returns its next outcome.
func (r *rig) takeOverWhile(folder string, meanwhile func()) string {
	claiming, claim := context.WithCancel(r.t.Context())
	held, release := context.WithCancel(r.t.Context())
	log := r.startBeside(folder, func() { claim(); <-held.Done() })
	r.await("a claim", func() bool { return claiming.Err() != nil })
	before := len(must.Get(os.ReadFile(log)))
	meanwhile()
	release()
	return r.firstOutcome(log, before)
}

// firstOutcome returns the end of a ledger's log, once that says that it has started, stopped or a reason to wait.
func (r *rig) firstOutcome(log string, from int) (text string) {
	r.await("the new host to decide", func() bool {
		text = string(must.Get(os.ReadFile(log))[from:])
		return strings.Contains(text, "started") || strings.Contains(text, "stopped") || strings.Contains(text, "cannot take over yet")
	})
	return text
}

// confirmWithoutTheFirst has the other two of three ledgers confirm a customer, and leaves all three down.
func (r *rig) confirmWithoutTheFirst() (token string) {
	r.Ledgers[0].Kill()
	check(r.t, errors.Join(r.Ledgers[1].Start(), r.Ledgers[2].Start()))
	invited, err := r.operator.Invite(r.t.Context(), client.Customer, "late")
	check(r.t, err)
	r.Ledgers[1].Kill()
	r.Ledgers[2].Kill()
	return invited[0].Token.Encode()
}

func (r *rig) checkServes(token string, old *localcluster.Process) {
	customer := connect(r.t, token)
	r.await("the old host to serve what it confirmed", func() bool {
		check(r.t, old.Failure())
		return r.Health(r.t.Context()).HasQuorum(0)
	})
	_, err := customer.Jobs(r.t.Context())
	check(r.t, err)
}

func TestOldHostsThatConfirmSomethingDuringAMoveAreNotShutOut(t *testing.T) {
	if testing.Short() {
		t.Skip("the old host waits before it withdraws a claim")
	}
	r := newRig(t, localcluster.Options{})
	r.commitEverywhere()
	r.leaveOnly(r.Ledgers[0])
	var token string
	log := r.takeOverWhile(r.join("replace", "2").Config, func() {
		token = r.confirmWithoutTheFirst()
		check(t, r.Ledgers[0].Start())
	})
	if !strings.Contains(log, "cannot take over yet") {
		t.Fatalf("the number has moved:\n%s", log)
	}
	check(t, r.Ledgers[1].Start())
	r.checkServes(token, r.Ledgers[1])
}

// Two moves that each counted on the other's old host would shut out both copies.
func TestAMoveDoesNotCountOnAHostWhoseOwnNumberIsClaimed(t *testing.T) {
	if testing.Short() {
		t.Skip("each move first waits for an election")
	}
	r := newRig(t, localcluster.Options{})
	r.commitEverywhere()
	r.leaveOnly(r.Ledgers[0])
	other := must.Get(setup.LoadLedger(r.join("replace", "3").Config))
	log := r.takeOverWhile(r.join("replace", "2").Config, func() {
		token := r.confirmWithoutTheFirst()
		check(t, errors.Join(r.Ledgers[1].Start(), r.Ledgers[2].Start()))
		r.checkServes(token, r.Ledgers[2])
		r.leaveOnly(r.Ledgers[2])
		store := must.Get(other.OpenStore())
		r.await("the third to have seen every mark", func() bool {
			points := must.Get(setup.ReadMarks(t.Context(), restore.Marks(store, other.Vault()), other.Layout))
			var marked []uint64
			for _, group := range other.Layout.Groups {
				marked = append(marked, points[group.ID].Index)
			}
			return r.Health(t.Context()).CheckMove(2, marked) == nil
		})
		unfinished := errors.New("it has yet to give its verdict")
		if _, err := other.MakeMove(t.Context(), store, func(context.Context) error { return unfinished }); !errors.Is(err, unfinished) {
			t.Fatal(err)
		}
	})
	if !strings.Contains(log, "cannot take over yet") {
		t.Fatalf("the number has moved:\n%s", log)
	}
}

func TestOldLedgersThatConfirmSomethingDuringAResumptionAreNotShutOut(t *testing.T) {
	if testing.Short() {
		t.Skip("a resumption first waits for a sign of life")
	}
	r := newRig(t, localcluster.Options{})
	var token string
	log := r.takeOverWhile(filepath.Join(r.writeRestored(r.salvage()), "ledger-1"), func() { token = r.confirmWithoutTheFirst() })
	if !strings.Contains(log, "have run since") {
		t.Fatalf("the salvage has been resumed:\n%s", log)
	}
	r.whileDown(func() {})
	r.checkServes(token, r.Ledgers[1])
}

func TestARestoredSalvageLeavesAloneTheLedgersThatAreIdle(t *testing.T) {
	if testing.Short() {
		t.Skip("a resumption first waits for a sign of life")
	}
	r := newRig(t, localcluster.Options{})
	var restored string
	r.await("a copy of a disk that reaches every mark", func() bool {
		disk, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
		if os.CopyFS(disk, os.DirFS(filepath.Dir(r.Ledgers[0].Config))) != nil {
			return false
		}
		r.capline("backup", backup, "--salvage", disk)
		restored = filepath.Join(r.writeRestored(backup), "ledger-1")
		return must.Get(setup.LoadLedger(restored)).Resumes != nil
	})
	if log := r.firstOutcome(r.startBeside(restored, func() {}), 0); !strings.Contains(log, "have run since") {
		t.Fatalf("the salvage has been resumed:\n%s", log)
	}
	r.whileDown(func() {})
	r.checkServes(r.CustomerToken, r.Ledgers[0])
}

func TestAnEmptyLedgerOfAnOutrunResumptionStopsNobody(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	restored := r.writeRestored(r.salvage())
	token, first := r.confirmWithoutTheFirst(), r.Ledgers[0]
	check(t, os.Rename(filepath.Join(restored, "ledger-1", setup.ConfigName), first.Config))
	r.checkRefusesToStart(first.Config, "from before a restore")
	r.loseDisks(first)
	before := len(must.Get(os.ReadFile(first.LogPath)))
	r.whileDown(func() {})
	if log := r.firstOutcome(first.LogPath, before); !strings.Contains(log, "cannot take over yet") {
		t.Errorf("it does not wait:\n%s", log)
	}
	r.checkServes(token, r.Ledgers[1])
}

func TestAMoveWhoseHostDiedBeforeItToldAnybodyCanBeMadeAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("each move first waits for an election")
	}
	r := newRig(t, localcluster.Options{})
	r.commitEverywhere()
	r.leaveOnly(r.Ledgers[0])
	dead, next := must.Get(setup.LoadLedger(r.join("replace", "2").Config)), r.join("replace", "2")
	must.Get(dead.MakeMove(t.Context(), must.Get(dead.OpenStore()), func(context.Context) error { return nil }))
	check(t, next.Start())
	r.await("the second host to stop", func() bool { return next.Failure() != nil })
	r.Ledgers = r.Ledgers[:3]
	last, third := r.join("replace", "2"), r.join("replace", "3")
	check(t, errors.Join(last.Start(), third.Start()))
	r.await("the last host to catch up", func() bool {
		health := r.Health(t.Context())
		return !slices.ContainsFunc(health.Layout.Groups, func(g layout.Group) bool {
			second, _ := health.Replica(2, g.ID)
			return !second.Cleared
		})
	})
	third.Kill() // So the quorum needs the last host.
	r.checkServes(r.CustomerToken, last)
}

// The folders cannot tell an end that was confirmed from one that the old ledgers went on to replace.
func TestASalvageOfAResumptionThatNeverHappenedVouchesForNoEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("a restore first waits for a sign of life")
	}
	r := newRig(t, localcluster.Options{})
	job := r.waitingJob()
	mend := r.block("archives")
	must.Get(r.customer.Cancel(t.Context(), job.ID()))
	outrun, backup := r.writeRestored(r.salvage()), filepath.Join(t.TempDir(), "backup")
	r.whileDown(func() {})
	r.status(job) // The old ledgers have run on.
	for _, p := range r.Ledgers {
		p.Kill()
	}
	mend()
	r.capline("backup", backup, "--salvage", filepath.Join(outrun, "ledger-1"))
	r.restore(backup)
	r.await("an archive", func() bool { return r.status(job).Archived })
	if _, err := r.customer.Rerun(t.Context(), job, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
		t.Errorf("another run gave: %v", err)
	}
}
