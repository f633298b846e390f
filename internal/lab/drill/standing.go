package drill

import (
	"cmp"
	"context"
	"time"

	"capline/client"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/scenario"
)

// chargesPatience keeps a shard that does not answer from lengthening a suspension by much.
const chargesPatience = 10 * time.Second

func (r *run) namesOf(event scenario.Event) []string {
	names := make([]string, len(event.Owners))
	for i, name := range event.Owners {
		names[i] = r.stage.Name(name)
	}
	return names
}

func (r *run) setStanding(ctx context.Context, event scenario.Event, request client.StandingRequest) error {
	request.Role, request.Names = client.Owner, r.namesOf(event)
	for {
		if err := r.stage.Operator.SetStanding(ctx, request); client.CodeOf(err) != client.Unavailable || ctx.Err() != nil {
			return err
		}
	}
}

func (r *run) suspend(ctx context.Context, event scenario.Event) error {
	if err := r.setStanding(ctx, event, client.StandingRequest{Standing: client.Suspended}); err != nil {
		return err
	}
	closure := check.Closure{Since: time.Now().UnixNano(), Enrollments: r.cast.Named(event), Cause: "it was suspended"}
	r.mu.Lock()
	r.closures = append(r.closures, closure)
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, chargesPatience)
	defer cancel()
	for _, job := range r.jobs {
		job.NoteCharges(ctx, closure)
	}
	return nil
}

// unsuspend stops judging every suspension so far, since another may have named the same owner, or one merged with it.
func (r *run) unsuspend(ctx context.Context, event scenario.Event) error {
	end := func(at int64) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for i := range r.closures {
			r.closures[i].Until = cmp.Or(r.closures[i].Until, at)
		}
	}
	now := time.Now().UnixNano()
	end(now)
	defer end(now)
	if ctx.Err() != nil {
		return nil
	}
	return r.setStanding(ctx, event, client.StandingRequest{Standing: client.Active})
}
