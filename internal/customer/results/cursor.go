package results

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A Cursor marks how far a job's rows have been read. It is text, to be saved between runs of a program.
type Cursor string

// Start is the cursor before any job's first row.
const Start Cursor = "start"

// A bookmark is what a cursor holds.
type bookmark struct {
	api.Position
	// settled counts the groups before the position, which a restore may take back.
	settled uint32
	// given is the sum of the traces of the rows that were given.
	given uint64
	// closed tells that the rows which come at the job's end were given.
	closed bool
	// isShort tells that an earlier release gave the rows so far.
	isShort bool
}

// Earlier releases gave cursors of the short form.
const (
	shortCursor = "%.8s-%d-%d"
	longCursor  = shortCursor + "-%d-%x-%d"
)

func (b bookmark) cursor(id ident.Job) Cursor {
	closed := 0
	if b.closed {
		closed = 1
	}
	return Cursor(fmt.Sprintf(longCursor, id, b.Record, b.Events, b.settled, b.given, closed))
}

// Check refuses a cursor that is malformed, or another job's.
func (c Cursor) Check(id ident.Job) error {
	_, err := c.bookmark(id)
	return err
}

func (c Cursor) bookmark(id ident.Job) (b bookmark, _ error) {
	if c == Start {
		return b, nil
	}
	closed := 0
	_, _ = fmt.Sscanf(string(c), "%8s-%d-%d-%d-%x-%d", new(string), &b.Record, &b.Events, &b.settled, &b.given, &closed) // It is written again to check it.
	b.closed, b.isShort = closed == 1, fmt.Sprintf(shortCursor, id, b.Record, b.Events) == string(c)
	if b.cursor(id) != c && !b.isShort {
		return b, api.Errorf(api.Invalid, "%.80q is no cursor of job %.8s: give the one that the last read ended with, or %q", c, id, Start)
	}
	return b, nil
}

// trace stands for how a row differs from what the run's own result gave it, which never changes. So it is zero for most.
// It holds nothing of the label.
func (o outcome) trace(document int, run ident.Job) uint64 {
	r, by := o.rows[document], maker{run: run}
	if r.by != nil {
		by = *r.by
	}
	if o.settled && by.run == run && !by.here && r.state != Unchecked && r.state != Disputed {
		return 0
	}
	return xxh3.Hash(fmt.Appendln(nil, o.Place, document, r.state, r.Failure, by.run, by.here))
}
