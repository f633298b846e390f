package drill

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"capline/client"
	"capline/internal/base/sleep"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/faults"
	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/s3front"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

// cues lists all that the drill makes happen. Whatever outlives its cue runs under actors.
func (r *run) cues(pacer *pacer, actors *sync.WaitGroup) (cues []*cue) {
	for _, job := range r.jobs {
		moment := r.cast.Jobs[job.Class].SubmitAt
		cues = append(cues, at(moment, fmt.Sprintf("the submit of %s at %s", job.Name, moment), func(ctx context.Context) error {
			return job.Submit(ctx, func() {
				actors.Go(func() { r.whileOpen(ctx, job, pacer.betweenGlances, job.Glance) })
				actors.Go(func() { r.whileOpen(ctx, job, pacer.betweenReads, job.Sample) })
			})
		}))
	}
	for i, class := range r.cast.Fleet {
		if class.JoinAt != nil {
			cues = append(cues, at(*class.JoinAt, fmt.Sprintf("%s to join at %s", class.Name, class.JoinAt), func(context.Context) error {
				r.stage.Enroll(i)
				r.notef("%s joins", class.Name)
				return nil
			}))
		}
	}
	for n, event := range r.cast.Events {
		c := at(*event.At, event.String(), func(ctx context.Context) error { return r.happen(ctx, n) })
		if event.At.Kind == scenario.AtOverrun {
			c.due = func(time.Duration, float64) bool { return r.overruns.reached(n) }
		}
		cues = append(cues, c)
	}
	return cues
}

func (r *run) whileOpen(ctx context.Context, job *customer.Job, pause func() time.Duration, call func(context.Context) error) {
	for job.View().Open() && sleep.For(ctx, pause()) {
		if err := call(ctx); err != nil {
			r.abortOn(ctx, fmt.Errorf("%s: %w", job.Name, err))
			return
		}
	}
}

// happen makes the nth event happen, and undoes it in due course, or when the drill stops before that.
func (r *run) happen(ctx context.Context, n int) error {
	event := r.cast.Events[n]
	hit, undo, err := r.inflict(ctx, n)
	if err != nil {
		return err
	}
	r.notef("%s: %s", event, hit)
	r.mu.Lock()
	r.summary.Events = append(r.summary.Events, EventSummary{event.String(), time.Since(r.start).Seconds(), hit})
	r.mu.Unlock()
	if event.For != nil {
		sleep.For(ctx, event.For.Duration())
		err = undo()
		r.notef("%s: undone", event)
	}
	if err == nil && event.HarmsACopy() && r.stage.Witness == "" && (event.For != nil || event.Do == scenario.LoseLogs) {
		err = r.vouchWhenAsked(ctx)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastEvent = time.Now()
	return err
}

func (r *run) inflict(ctx context.Context, n int) (hit string, undo func() error, err error) {
	event := r.cast.Events[n]
	switch event.Do {
	case scenario.Merge:
		return strings.Join(event.Owners, " "), nil, r.merge(ctx, event)
	case scenario.Suspend:
		return strings.Join(event.Owners, " "), func() error { return r.unsuspend(ctx, event) }, r.suspend(ctx, event)
	case scenario.LoseLogs:
		return "every segment, snapshot and mark", nil, faults.LoseLogs(ctx, r.stage.Blobs)
	case scenario.ThrottleStore:
		r.stage.Store.Enforce(s3front.Rules{SlowDown: func(_, key string) bool { return strings.Contains(key, "/packs/") }})
		return "every read of a pack", func() error { r.stage.Store.Enforce(s3front.Rules{}); return nil }, nil
	case scenario.SlowStore:
		dice := r.cast.EventDice(n)
		heal := r.stage.Store.Slow(*event.Share, scenario.Seconds(*event.DelayMs/1000).Duration(), dice.Uint64())
		return fmt.Sprintf("%g%% of its requests", 100**event.Share), func() error { heal(); return nil }, nil
	case scenario.PauseMachines, scenario.DropMachines:
		fault, machines := fleet.Paused, r.cast.MachinesHit(n)
		if event.Do == scenario.DropMachines {
			fault = fleet.Dropped
		}
		heal := r.stage.Fleet.Inflict(fault, machines)
		return fmt.Sprintf("%d machines", len(machines)), func() error { heal(); return nil }, nil
	}
	if event.Target.HasStore() {
		return r.rollBackWithStore(ctx, event)
	}
	var shard ident.Shard
	if event.Target.GoesByLeader() {
		for shard = r.busiestShard(); shard == 0; shard = r.busiestShard() {
			if !sleep.For(ctx, tick) {
				return "", nil, ctx.Err()
			}
		}
	}
	fault, err := r.injector.Inflict(ctx, event, shard, r.cast.EventDice(n))
	return fault.Detail, fault.Undo, err
}

// busiestShard returns the shard of the running job with most work left, or failing that of any job, or zero.
func (r *run) busiestShard() (shard ident.Shard) {
	most := int64(-1)
	for _, job := range r.jobs {
		view := job.View()
		var left int64
		if view.State == scenario.Running {
			left = 1 + int64(job.Terms.Groups-view.Status.Accepted)
		}
		if view.Status.Shard != 0 && left > most {
			shard, most = view.Status.Shard, left
		}
	}
	return shard
}

func (r *run) merge(ctx context.Context, event scenario.Event) error {
	names := r.namesOf(event)
	record := history.Merge{Sent: time.Now().UnixNano(), Enrollments: r.cast.Named(event)}
	_, err := r.stage.Operator.Merge(ctx, names...)
	for client.CodeOf(err) == client.Unavailable && ctx.Err() == nil {
		_, err = r.stage.Operator.Merge(ctx, names...)
	}
	if err == nil {
		record.Acked = time.Now().UnixNano()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.merges = append(r.merges, record)
	return err
}
