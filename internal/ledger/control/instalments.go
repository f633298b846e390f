package control

import (
	"context"

	"capline/internal/base/together"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
)

// Slices settle their groups side by side, with no order between them. A reader makes one: it has every slice end its instalment,
// and reads only those that have ended. The ends are in the transcripts, so each later reader finds the same. See journal/order-of-rows.md.

// An instalment is how far a slice has come.
type instalment struct {
	// Present takes the groups that the slice settles now, if it is Running. Empty is the first that has none, and none after it.
	Present, Empty uint32
	Running        bool
}

func instalmentOf(j *kernel.Job) instalment {
	present, settledBefore := j.Instalment()
	found := instalment{Present: present, Empty: present, Running: !j.Ended()}
	if counts := j.Counts(); counts.Accepted+counts.GivenUp > settledBefore {
		found.Empty++
	}
	return found
}

// closeInstalment writes nothing unless a group has been settled since the last, so asking often does not lengthen a transcript.
// A call that breaks off has ended the instalment in some slices, and the next one ends it in the rest.
func (c *caller) closeInstalment(ctx context.Context, ref api.JobRef) (next uint32, _ error) {
	all, err := c.slicesOf(ref.Job)
	if err != nil {
		return 0, err
	} else if len(all) == 1 {
		return 0, api.Errorf(api.Invalid, "job %s is in one piece, and so has no instalments", ref.Job)
	}
	reached, err := eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) (instalment, error) {
		_, found, err := c.ask(ctx, slice.Order.ID, query{Instalment: true})
		return found.Instalment, err
	})
	if err != nil {
		return 0, err
	}
	for _, slice := range reached {
		next = max(next, slice.Empty)
	}
	var steps []func() error
	for i, slice := range reached {
		if id := all[i].Order.ID; slice.Running && slice.Present < next {
			steps = append(steps, func() error {
				_, _, err := c.ask(ctx, id, query{Instalment: true, Steps: kernel.Entry(nil).BeginInstalment(id, next)})
				return err
			})
		}
	}
	return next, together.Do(steps...)
}
