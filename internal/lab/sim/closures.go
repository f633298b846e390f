package sim

import (
	"context"
	"time"

	"capline/internal/lab/drill/check"
)

// chargesPatience is how long a transcript may take in a storm. A later one would show little.
const chargesPatience = 2 * time.Second

// noteCharges reads each job's transcript beside the operator's next acts.
func (w *world) noteCharges(closure check.Closure) check.Closure {
	for _, j := range w.jobs {
		w.noting.Go(func() {
			ctx, cancel := context.WithTimeout(w.ctx, chargesPatience)
			defer cancel()
			if j.NoteCharges(ctx, closure) {
				w.count("transcripts read after a bar", 1)
			}
		})
	}
	return closure
}
