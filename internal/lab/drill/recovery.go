package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/base/sleep"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/api"
)

const (
	lookForDoubtEvery = 250 * time.Millisecond
	// A cluster that has named no problem for calmFor has no further log to report.
	calmFor       = 3 * time.Second
	longestDoubts = 3 * time.Minute
	// machinesTryFor is the time that machines which were rolled back have to ask for keys.
	machinesTryFor = 10 * time.Second
)

// vouchWhenAsked plays the operator of a cluster with no witness, who knows that one copy of the logs was left whole.
func (r *run) vouchWhenAsked(ctx context.Context) error {
	asks := func(problem string) bool { return strings.Contains(problem, "capline cluster vouch") }
	unsettled := func(problem string) bool { return asks(problem) || strings.Contains(problem, "no leader") }
	began, troubled := time.Now(), time.Now()
	for time.Since(troubled) < calmFor && time.Since(began) < longestDoubts && sleep.For(ctx, lookForDoubtEvery) {
		problems := r.stage.Cluster.Health(ctx).Problems()
		if slices.ContainsFunc(problems, unsettled) {
			troubled = time.Now()
		}
		if !slices.ContainsFunc(problems, asks) {
			continue
		}
		if err := r.stage.Operator.Vouch(ctx); err != nil && ctx.Err() == nil {
			return fmt.Errorf("vouching: %w", err)
		}
		r.notef("the operator vouches")
	}
	return nil
}

// rollBackWithStore copies the ledgers and the store now, and puts them back after the event's age.
// Once they have started again, the very first call must be refused on the witness's word, and no machine may get a key.
func (r *run) rollBackWithStore(ctx context.Context, event scenario.Event) (hit string, undo func() error, err error) {
	moment, err := r.injector.KeepMoment(ctx, r.stage.Blobs)
	if err != nil {
		return "", nil, err
	}
	if _, err := r.stage.Operator.Invite(ctx, client.Owner, "lost-in-the-rollback"); err != nil { // so that a decision is surely lost
		return "", nil, err
	}
	sleep.For(ctx, event.Age.Duration())
	r.rolledBack.Store(true)
	hit, startMachines := fmt.Sprintf("every ledger and the store, to %v earlier", event.Age.Duration()), func() {}
	if event.Target == scenario.Everything {
		var all []uint32
		for _, machine := range r.cast.Machines {
			all = append(all, machine.Index)
		}
		hit, startMachines = hit+", and every machine to its enrollment", r.stage.Fleet.Inflict(fleet.RolledBack, all)
	}
	fault, err := moment.PutBack(ctx)
	r.mu.Lock()
	r.closures = append(r.closures, check.Closure{Since: time.Now().UnixNano(), Cause: "the ledgers and the store were rolled back"})
	r.mu.Unlock()
	return hit, func() error {
		startMachines()
		if err := fault.Undo(); err != nil {
			return err
		}
		_, err := r.stage.Operator.Accounts(ctx, client.Owner)
		if ctx.Err() == nil && (client.CodeOf(err) != api.RolledBack || !strings.Contains(err.Error(), "the witness shows")) {
			r.broke("after a rollback of the ledgers and the store, the first call was not refused on the witness's word: %v", err)
		}
		if event.Target == scenario.Everything {
			sleep.For(ctx, machinesTryFor)
		}
		return nil
	}, err
}
