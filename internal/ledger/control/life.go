package control

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// One incarnation of a cluster serves from a store. Before it saves anything, or opens after a restore, it ends all the
// others and claims a life that is later than theirs. It ends none that is running, since it may be only a rehearsal.

const (
	// Each asking costs a running cluster an election, so the pause before the next doubles between these.
	shortestAskPause, longestAskPause = 2 * time.Second, time.Minute
	retireTimeout                     = 2 * time.Minute

	directoryGroup = replica.GroupID(layout.Directory)
)

// Marks says where this incarnation's groups keep their marks.
func Marks(store blob.Store, vault *custody.Vault) replica.Marks {
	return replica.Marks{Store: store, Name: ident.Hash(vault.Root()).String() + "/" + vault.Incarnation().String(), Key: vault.Derive("marks")}
}

// claimLife returns once the directory has begun its life, or ctx has ended.
func (s *Server) claimLife(ctx context.Context, d *localDirectory) {
	var last error
	var askAt time.Time
	pause := shortestAskPause
	s.persist(ctx, d, func() error {
		if time.Now().Before(askAt) {
			return last
		}
		if last = s.tryClaim(ctx, d); errors.Is(last, replica.ErrAlive) {
			askAt, pause = time.Now().Add(pause), min(2*pause, longestAskPause)
		}
		return last
	})
}

func (s *Server) tryClaim(ctx context.Context, d *localDirectory) error {
	var begun, restored bool
	var known uint32
	var expected directory.Expected
	err := d.barrier(ctx, func(state *directory.State) {
		begun, restored, known, expected = state.HasBegun(), state.AwaitsRegister(), state.CurrentLife(), state.ExpectedRegister()
	})
	if err == nil && !begun && restored {
		err = s.register.Check(ctx, expected) // One that cannot open leaves the others as they are.
	}
	if err != nil || begun {
		return err
	}
	lives, claimed, err := s.register.Lives(ctx)
	if err != nil {
		return err
	}
	// Among incarnations that an earlier release left, one that was restored later may be the cluster, or a rehearsal.
	unended, err := s.retireDirectories(ctx, func(name string) bool { return !restored && !claimed && lives[name] > known })
	if err != nil {
		return err
	}
	if !claimed { // No life has ended any, so it shows nothing.
		unended = nil
	}
	for _, life := range lives {
		known = max(known, life)
	}
	// The time orders this life after those of a store that was lost whole, which only their backups remember.
	now, _ := s.Clock.Now()
	life, err := s.register.Claim(ctx, max(known+1, uint32(min(max(0, now.Earliest.Unix()), math.MaxUint32-math.MaxUint16))))
	if err == nil {
		_, err = d.commit(ctx, directory.Command{Begin: &directory.Begin{Life: life, Unended: unended}}, nil)
	}
	return err
}

// eachOther visits, side by side, the other incarnations that have had marks.
func (s *Server) eachOther(ctx context.Context, visit func(context.Context, replica.Marks, []replica.GroupID) error) error {
	ctx, cancel := context.WithTimeout(ctx, retireTimeout)
	defer cancel()
	own := Marks(s.Blobs, s.Vault)
	marked, err := replica.MarkedGroups(ctx, s.Blobs, path.Dir(own.Name))
	if err != nil {
		return err
	}
	var visits errgroup.Group
	for name, groups := range marked {
		if other := own; name != own.Name {
			other.Name = name
			visits.Go(func() error { return visit(ctx, other, groups) })
		}
	}
	return visits.Wait()
}

// retireDirectories is enough to end the others, since no call is answered, and no shard deals for long, without a directory.
// It returns those that had not been ended before.
func (s *Server) retireDirectories(ctx context.Context, spare func(incarnation string) bool) (unended []string, err error) {
	var mu sync.Mutex
	err = s.eachOther(ctx, func(ctx context.Context, other replica.Marks, _ []replica.GroupID) error {
		name := path.Base(other.Name)
		err := other.CheckUnretired(ctx, directoryGroup)
		if errors.Is(err, replica.ErrRetired) || spare(name) {
			return nil
		} else if err == nil {
			err = other.RetireIfStopped(ctx, directoryGroup)
		}
		if errors.Is(err, replica.ErrAlive) {
			return fmt.Errorf("the incarnation %.12s of this cluster uses the same blob store, and %w: stop them, or if this is a rehearsal, give it a copy of the store", name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		unended = append(unended, name)
		return err
	})
	return unended, err
}

// retireShards makes the ledgers that have no replica of a retired directory stop too, and say why.
func (s *Server) retireShards(ctx context.Context) {
	retire := func(ctx context.Context, other replica.Marks, groups []replica.GroupID) (failures error) {
		if err := other.CheckUnretired(ctx, directoryGroup); !errors.Is(err, replica.ErrRetired) {
			return err
		}
		for _, group := range groups {
			failures = errors.Join(failures, other.Retire(ctx, group))
		}
		return failures
	}
	for s.eachOther(ctx, retire) != nil && sleep.For(ctx, sweepKeysEvery) { // The probe and the marks report a store that fails.
	}
}

// saving reports whether the register has a piece of this incarnation's own life.
func (d *localDirectory) saving() (saving bool) {
	d.inspect(func(state *directory.State) { saving = state.HasSavedLife() })
	return saving
}
