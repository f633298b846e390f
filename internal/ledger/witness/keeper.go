// Package witness keeps a ledger's replicas on the witness that the operator chose last, and changes that choice.
//
// Package replica writes the marks there, and package setup says where the choice is kept.
package witness

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/rpc"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

const (
	lookEvery = 250 * time.Millisecond
	// A ledger compares its choice with the others' and the store's at its start, once a mark names a later one, and otherwise so often.
	compareEvery = 30 * time.Second
	// A store that has not answered in this time counts as unreadable.
	answerWithin = 5 * time.Second
)

// Config is what a Keeper needs from its ledger.
type Config struct {
	Ledger setup.LedgerConfig
	Store  *setup.Store
	// Open opens a witness, as blob.Open does.
	Open   func(location string) (blob.Store, error)
	Mesh   *mesh.Mesh
	Logger *slog.Logger
	// Replicas describes those that the ledger has open.
	Replicas func() []replica.Status
	// LogColdStart returns once the directory's log has any muster that is under way.
	LogColdStart func(context.Context) error
	// IsProven reports whether the ledger leads a directory that has taken in no doubt which still stands.
	IsProven func() bool
	// StopCluster returns once the directory's log has the verdict that the cluster was rolled back.
	StopCluster func(context.Context) error
}

// A Keeper is one ledger's.
type Keeper struct {
	Config
	host *replica.Host
	// covered is the number of the last choice whose witness was found to have no more than the blob store.
	covered atomic.Uint32
	// inVain counts the comparisons in a row that have found no later choice, though the marks tell of one.
	inVain atomic.Int32
	// owesStop is set while this ledger has a witness's proof of a rollback, and the directory has not taken its word.
	owesStop atomic.Bool

	mu     sync.Mutex
	choice setup.WitnessChoice
}

// New returns a keeper, and the setting with which the ledger's replicas start.
func New(config Config) (*Keeper, replica.Witness, error) {
	k := &Keeper{Config: config, choice: config.Ledger.KeptWitness()}
	setting, err := k.choice.Open(k.Open)
	return k, setting, err
}

// Serve gives the keeper the host that was made with that setting. It comes before any other call.
func (k *Keeper) Serve(host *replica.Host) { k.host = host }

// Mount serves the other ledgers, and `capline cluster witness`.
func (k *Keeper) Mount(mux *http.ServeMux) {
	compareRPC.Mount(mux, k.serveCompare)
	tryRPC.Mount(mux, k.serveTry)
	changeRPC.Mount(mux, k.change)
}

// Run keeps the choice current, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var duties sync.WaitGroup
	duties.Go(func() { k.follow(ctx) })
	duties.Go(func() { k.checkCover(ctx) })
	duties.Go(func() { k.releaseFormer(ctx) })
	duties.Go(func() { k.retryStop(ctx) })
	duties.Wait()
}

func (k *Keeper) chosen() setup.WitnessChoice {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.choice
}

// adopt takes a choice up if it is news.
func (k *Keeper) adopt(choice setup.WitnessChoice) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !choice.Supersedes(k.choice) {
		return nil
	}
	setting, err := choice.Open(k.Open)
	if err != nil {
		return err
	}
	if choice.Number != k.choice.Number {
		k.Logger.Info("the witness has changed", "witness", choice.Location, "number", choice.Number, "former_was_unreadable", choice.Forced)
	}
	k.choice = choice
	k.host.SetWitness(setting)
	return k.Ledger.KeepWitness(choice)
}

func (k *Keeper) follow(ctx context.Context) {
	outdated := func(s replica.Status) bool { return s.Halt == replica.WitnessOutdated }
	for due, pause := time.Now(), time.Duration(0); sleep.For(ctx, pause); {
		number, seeking := k.chosen().Number, slices.ContainsFunc(k.Replicas(), outdated)
		if !seeking {
			k.inVain.Store(0)
		}
		if pause = lookEvery; !seeking && time.Now().Before(due) {
			continue
		}
		pause = time.Second
		if err := k.compare(ctx); err != nil {
			k.Logger.Debug("cannot compare the choice of a witness with the blob store's", "error", err)
			continue
		}
		due = time.Now().Add(compareEvery)
		if seeking && k.chosen().Number == number {
			k.inVain.Add(1)
		} else {
			k.inVain.Store(0)
		}
	}
}

// Explain returns a replica's status. If the marks tell of a choice that no ledger and no store has, that is a rollback.
// One comparison would not show it, since a replica takes a moment to notice the latest choice.
func (k *Keeper) Explain(status replica.Status) replica.Status {
	if status.Halt == replica.WitnessOutdated && k.inVain.Load() > 1 {
		status.Halt = replica.RolledBack
		status.Waiting = "was rolled back together with the blob store, to before its witness was replaced or dropped. Bring back the latest disks and store, or restore the cluster"
	}
	return status
}

// compare leaves the latest choice with this ledger, the blob store and the other ledgers that answer.
func (k *Keeper) compare(ctx context.Context) error {
	var asking sync.WaitGroup
	asking.Go(func() { k.compareWithPeers(ctx) })
	defer asking.Wait()
	return within(ctx, answerWithin, func(ctx context.Context) error {
		posted, err := k.Ledger.PostedWitness(ctx, k.Store)
		if err != nil {
			return err
		}
		if own := k.chosen(); own.Supersedes(posted) {
			return k.Ledger.PostWitness(ctx, k.Store, own)
		}
		return k.adopt(posted)
	})
}

var compareRPC = rpc.Path[setup.WitnessChoice, setup.WitnessChoice]("/v1/witness/compare")

// ChoiceAt returns the latest choice that a ledger knows of.
func ChoiceAt(ctx context.Context, ledgers *mesh.Mesh, addr string) (setup.WitnessChoice, error) {
	return compareRPC.CallAt(ctx, ledgers, addr, setup.WitnessChoice{})
}

const peersWithin = 1500 * time.Millisecond

func (k *Keeper) compareWithPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peersWithin)
	defer cancel()
	k.eachPeer(func(peer layout.Node) {
		theirs, err := compareRPC.CallAt(ctx, k.Mesh, peer.Addr, k.chosen())
		if err != nil {
			return // It asks when it starts.
		}
		if err := k.adopt(theirs); err != nil {
			k.Logger.Warn("cannot take up the choice of a witness", "error", err)
		}
	})
}

func (k *Keeper) serveCompare(_ context.Context, theirs setup.WitnessChoice) (setup.WitnessChoice, error) {
	err := k.adopt(theirs)
	return k.chosen(), err
}

func (k *Keeper) eachPeer(do func(layout.Node)) {
	var wg sync.WaitGroup
	for _, peer := range k.Mesh.Layout().Nodes {
		if peer.ID != k.Ledger.Node {
			wg.Go(func() { do(peer) })
		}
	}
	wg.Wait()
}

// Health is the ledger's word on its witness.
func (k *Keeper) Health() layout.Witness {
	choice, l := k.chosen(), k.Mesh.Layout()
	health := layout.Witness{Number: choice.Number, Location: choice.Location}
	for _, former := range choice.Former {
		health.Unreleased = append(health.Unreleased, former.Location)
	}
	if choice.Number == 0 && setup.SpansHosts(l) {
		health.Problem = "the ledgers are on several hosts, and the operator has yet to choose a witness, which shows if they and the blob store ever go back in time: " +
			"run `capline cluster witness LOCATION`, or do without by `capline cluster witness none`"
	} else if err := setup.CheckWitnessAcrossHosts(choice.Location, k.Ledger.Blobs, l); err != nil {
		health.Problem = fmt.Sprintf("%v, with `capline cluster witness`", err)
	}
	return health
}

// within bounds the wait for a store. A hung mount ignores contexts, so the work may be left behind.
func within(ctx context.Context, limit time.Duration, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- work(ctx) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("it has not answered in %v: %w", limit, ctx.Err())
	}
}
