package custody

import (
	"errors"
	"fmt"

	"capline/internal/ledger/replica"
	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/keys"
)

// Reasons for which Release gives no key. Either means a bug elsewhere.
var (
	ErrNotCommitted = errors.New("no committed entry stands behind this outcome")
	ErrOverCap      = errors.New("the outcome would take an owner past the cap")
)

// A Releaser turns committed outcomes into sealed replies. It keeps scratch space, so each goroutine needs its own.
type Releaser struct {
	vault  *Vault
	grants []exchange.Grant
	inputs []exchange.Input
	plain  []byte
}

// Releaser returns a new Releaser.
func (v *Vault) Releaser() *Releaser { return &Releaser{vault: v} }

// Release appends to dst the reply to one turn of a committed entry, with the keys of its grants.
// The reply is sealed to the machine and enrollment that the entry charged, whoever sent the request.
func (r *Releaser) Release(dst []byte, applied replica.Applied[[]shard.Outcome], turn int, request keys.Receipt) ([]byte, error) {
	if !applied.Valid() || turn >= len(applied.Outcome()) {
		return nil, ErrNotCommitted
	}
	outcome := &applied.Outcome()[turn]
	reply := exchange.Reply{Seq: outcome.Seq}
	if len(outcome.Grants) > 0 {
		if err := r.fillKeys(outcome); err != nil {
			return nil, err
		}
		reply.Job, reply.Function, reply.Grants = outcome.Order.ID, outcome.Order.Terms.Function, r.grants
	}
	r.plain = reply.Append(r.plain[:0])
	return r.vault.Channel(outcome.Machine, outcome.Enrollment).SealReply(dst, request, r.plain), nil
}

// fillKeys copies the outcome's grants into r.grants with their keys, so that no key touches the shard's memory.
func (r *Releaser) fillKeys(outcome *shard.Outcome) error {
	order := outcome.Order
	if outcome.Exposure > order.Terms.Cap {
		return fmt.Errorf("%w: %d groups of job %s, whose cap is %d", ErrOverCap, outcome.Exposure, order.ID, order.Terms.Cap)
	}
	schedules := r.vault.jobs.get(order.ID)
	if schedules == nil {
		return ErrNotAdmitted
	}
	schedule := schedules.Get().(*keys.Job)
	defer schedules.Put(schedule)

	r.grants, r.inputs = r.grants[:0], r.inputs[:0]
	for _, grant := range outcome.Grants {
		if grant.Task.IsCombine() {
			first := len(r.inputs)
			for _, input := range grant.Inputs {
				input.Key = schedule.Group(input.Group).Result()
				r.inputs = append(r.inputs, input)
			}
			grant.Key, grant.Inputs = schedule.Result(grant.Task), r.inputs[first:]
		} else {
			grant.Key = schedule.Group(grant.Task.Index())
		}
		r.grants = append(r.grants, grant)
	}
	return nil
}
