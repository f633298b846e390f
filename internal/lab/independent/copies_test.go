package independent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"capline/client"
)

// sendCopy submits one of a job's groups as a job of its own, if any owner was given a key. Only this release's client keeps lists.
func (r *recorder) sendCopy(c *client.Client, o *order) error {
	exposed := false
	if r.note(o.ID(), func(j *Job) { exposed = len(j.Deals) > 0 && !r.history.Upgraded }); !exposed {
		return nil
	}
	input := client.InputOf(o.documents[len(o.documents)-1:])
	copied, err := client.NewJob(r.t.TempDir(), input, client.JobOptions{Cap: client.Percent(100)})
	if err == nil {
		_, err = c.Submit(r.ctx, copied, input, nil)
	}
	return r.noteCopy(o, err)
}

// noteCopy records how the submit of a copy ended, and returns any error but the refusal that is due.
func (r *recorder) noteCopy(of *order, err error) error {
	_, refused := errors.AsType[*client.AlreadySent](err)
	if err != nil && !refused {
		return err
	}
	r.note(of.ID(), func(j *Job) { j.Copies = append(j.Copies, refused) })
	return nil
}

// colleague has the customer's login, and a profile of its own.
func (r *recorder) colleague(c *client.Client) *client.Client {
	login, err := c.SharedLogin(r.ctx, r.t.TempDir())
	must(r.t, err)
	other, err := client.New(login, client.Options{Patience: patience, SentDir: r.t.TempDir()})
	must(r.t, err)
	r.t.Cleanup(other.Close)
	return other
}

// keepRacing has two colleagues submit the same documents at once, again and again. Each job that gets in runs for a few seconds.
func (r *recorder) keepRacing(ctx context.Context, rivals [2]*client.Client, dice *rand.Rand) {
	for ctx.Err() == nil {
		first, err1 := r.prepare(dice, 1000, client.JobOptions{Cap: client.Percent(20)})
		if !r.ok(err1) {
			return
		}
		second, err2 := r.prepareOf(first.documents, client.JobOptions{Cap: client.Percent(30)})
		if !r.ok(err2) {
			return
		}
		orders, errs := [2]*order{first, second}, [2]error{}
		var race sync.WaitGroup
		for i := range orders {
			race.Go(func() { errs[i] = r.submit(rivals[i], orders[i]) })
		}
		race.Wait()
		won := max(0, slices.Index(errs[:], nil))
		if errs[1-won] != nil {
			r.forget(orders[1-won])
		}
		life, end := context.WithTimeout(ctx, between(dice, 2000, 6000))
		sound := r.ok(errs[won]) && r.ok(r.noteCopy(orders[won], errs[1-won])) && r.ok(r.follow(rivals[won], orders[won], dice, life.Done()))
		if end(); !sound {
			return
		}
	}
}

// forget takes a job that was refused out of the history, unless a machine has heard of it.
func (r *recorder) forget(o *order) {
	r.write(func(h *History) {
		if len(h.Jobs[o.ID()].Deals) > 0 {
			r.t.Errorf("job %v was refused, and dealt", o.ID())
		}
		delete(h.Jobs, o.ID())
		r.orders = slices.DeleteFunc(r.orders, func(other *order) bool { return other == o })
	})
}
