package follow

import (
	"context"
	"fmt"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/muster"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A log becomes unproven only at an election, and a new leader deals nothing before the directory has answered its first poll.
// That poll carries the report, so no key leaves first. Once the directory's log has it, the group's own record is no longer needed.

// unprovenOf is zero if a group's log is proven.
func unprovenOf(group ident.Shard, doubt replica.Doubt) directory.Unproven {
	if doubt == (replica.Doubt{}) {
		return directory.Unproven{}
	}
	return directory.Unproven{Group: group, Term: doubt.Term, Nonce: doubt.Nonce, Why: doubt.Why.String()}
}

// noteProof puts in the directory's log what it and a poll's shard have to report, and then the end of the musters for that.
func (f *Feed) noteProof(ctx context.Context, d *dirlog.Log, poll poll) error {
	if doubt := d.Replica().Status().Doubt; doubt != (replica.Doubt{}) {
		if err := f.noteUnproven(ctx, d, unprovenOf(layout.Directory, doubt)); err != nil {
			return err
		}
		if err := d.Replica().Prove(ctx, doubt); err != nil {
			return err
		}
	}
	if poll.Muster.Unproven != (directory.Unproven{}) {
		if err := f.noteUnproven(ctx, d, poll.Muster.Unproven); err != nil {
			return err
		}
	}
	f.musters.done.Store(poll.Shard, poll.Muster.Done)
	var mustered uint64
	d.Inspect(func(state *directory.State) {
		if proof := state.Proof(); proof.Owed() && !proof.Mustered && f.musters.allDone(state) {
			mustered = proof.Raised
		}
	})
	if mustered == 0 {
		return nil
	}
	_, err := d.Commit(ctx, directory.Command{Mustered: mustered}, nil)
	return err
}

func (f *Feed) noteUnproven(ctx context.Context, d *dirlog.Log, report directory.Unproven) error {
	var noted bool
	d.Inspect(func(state *directory.State) { noted = state.Proof().Has(report) })
	if noted {
		return nil
	}
	f.Logger.Warn("nothing is dealt until a muster and `capline cluster vouch`", "group", report.Group, "because", report.Why)
	_, err := d.Commit(ctx, directory.Command{Unproven: &report}, nil)
	return err
}

func (m *musters) allDone(state *directory.State) bool {
	for _, shard := range state.Layout().ReadyShards() {
		if done, _ := m.done.Load(shard); done != state.Proof().Raised {
			return false
		}
	}
	return true
}

// ordersFor returns what a poll's shard must do about musters.
func ordersFor(d *dirlog.Log, state *directory.State, poll poll) muster.Orders {
	if proof := state.Proof(); proof.Owed() {
		return muster.Orders{Proof: proof.Raised}
	}
	return muster.Orders{Waived: poll.Muster.Witnessed && isWitnessed(d, state)}
}

// isWitnessed reports whether the witness vouches for the directory. It cannot speak for a start from before it was chosen.
func isWitnessed(d *dirlog.Log, state *directory.State) bool {
	return d.Witnessed() && !state.IsCold() && !state.Proof().Owed()
}

var coldStartRPC = rpc.Path[struct{}, struct{}]("/v1/control/cold-start")

// AwaitColdStartLogged has the directory's leader log any muster that is under way, which a first witness then does not end.
func (f *Feed) AwaitColdStartLogged(ctx context.Context) error {
	_, err := coldStartRPC.Call(ctx, f.Mesh, layout.Directory, struct{}{})
	return err
}

func (f *Feed) serveColdStart(ctx context.Context, none struct{}) (struct{}, error) {
	d, err := f.Directory.Leading()
	if err != nil {
		return none, err
	}
	return none, f.LogColdStart(ctx, d)
}

// ProofTroubles says what the cluster waits for, if a log is unproven.
func ProofTroubles(d *dirlog.Log) []string {
	var proof directory.Proof
	d.Inspect(func(state *directory.State) { proof = state.Proof() })
	if !proof.Owed() {
		return nil
	}
	const muster = "the volunteers' machines have been called to show that no record was lost, which takes up to a minute once a placer is up"
	const vouch = "`capline cluster vouch`. Run that only if you are sure that the ledgers or the blob store have all that the cluster ever confirmed, and otherwise restore it"
	awaited := muster + ", and the operator has run " + vouch
	if proof.Vouched {
		awaited = muster
	} else if proof.Mustered {
		awaited = "the operator has run " + vouch
	}
	return []string{fmt.Sprintf("%s. So nothing is dealt until %s", proof.Why, awaited)}
}
