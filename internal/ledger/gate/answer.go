package gate

import (
	"errors"

	"capline/internal/ledger/custody"
	"capline/internal/ledger/replica"
	"capline/internal/migrate/shard"
	"capline/internal/proto/wire"
)

const (
	// maxAnswering bounds the entries whose replies are being sealed.
	maxAnswering = 64
	sendAt       = 256 << 10
)

// An answerer is the scratch space for one entry's verdicts.
type answerer struct {
	releaser *custody.Releaser
	sealed   []byte
	groups   []uint32
	frames   []byte
}

// answer sends each turn's verdict: the reply if the entry committed, and otherwise wire.Retry.
func (g *Gate) answer(turns []turn, applied replica.Applied[[]shard.Outcome]) {
	a := g.answerers.Get().(*answerer)
	defer g.answerers.Put(a)
	var answered, grants int
	for i := range turns {
		t := &turns[i]
		verdict := wire.Verdict{ID: t.id, Status: wire.Retry}
		if applied.Valid() {
			if err := a.release(&verdict, applied, i, t); errors.Is(err, custody.ErrNotAdmitted) {
				g.config.Logger.Debug("a machine must ask again", "error", err)
			} else if err != nil {
				g.metrics.withheld.Inc()
				g.config.Logger.Error("withheld a reply", "error", err)
			} else {
				answered, grants = answered+1, grants+int(verdict.Grants)
			}
		}
		a.frames = verdict.Append(a.frames)
		if i+1 == len(turns) || turns[i+1].out != t.out || len(a.frames) >= sendAt {
			t.out.Send(a.frames)
			a.frames = a.frames[:0]
		}
	}
	g.metrics.requests.Add(float64(answered))
	g.metrics.grants.Add(float64(grants))
	g.metrics.retries.Add(float64(len(turns) - answered))
}

// release fills in a verdict, whose slices are valid until the next call.
func (a *answerer) release(verdict *wire.Verdict, applied replica.Applied[[]shard.Outcome], i int, t *turn) (err error) {
	if a.sealed, err = a.releaser.Release(a.sealed[:0], applied, i, t.receipt); err != nil {
		return err
	}
	outcome := &applied.Outcome()[i]
	verdict.Status, verdict.Sealed = wire.Answered, a.sealed
	verdict.Dry, verdict.Rest = outcome.Dry, outcome.Rest
	if len(outcome.Grants) == 0 {
		return nil
	}
	a.groups = a.groups[:0]
	for j := range outcome.Grants {
		if task := outcome.Grants[j].Task; !task.IsCombine() {
			a.groups = append(a.groups, task.Index())
		}
	}
	verdict.Grants, verdict.Groups = uint8(len(outcome.Grants)), a.groups
	verdict.Job, verdict.Manifest, verdict.Again = outcome.Order.ID, outcome.Order.Manifest, outcome.Again
	return nil
}
