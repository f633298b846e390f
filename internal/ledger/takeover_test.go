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

func (r *rig) checkRefusesToStart(folder, because string) {
	r.t.Helper()
	if out, code := r.try("ledger", "--config", folder, "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"); code == 0 || !strings.Contains(out, because) {
		r.t.Errorf("%s exits with %d:\n%s", folder, code, out)
	}
}
