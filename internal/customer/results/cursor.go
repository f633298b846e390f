package results

import (
	"fmt"
	"strings"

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
	// positions has one for each slice.
	positions []api.Position
	// settled counts the groups before those, which a restore may take back.
	settled uint32
	// given is the sum of the traces of the rows that were given.
	given uint64
	// closed tells that the rows which come at the job's end were given.
	closed bool
	// isShort tells that an earlier release gave the rows so far.
	isShort bool
}

// Earlier releases gave cursors of the short form. The long one goes on with the position in each later slice.
const (
	shortCursor   = "%.8s-%d-%d"
	longCursor    = shortCursor + "-%d-%x-%d"
	laterPosition = "-%d-%d"
)

func (b bookmark) cursor(id ident.Job) Cursor {
	closed := 0
	if b.closed {
		closed = 1
	}
	text := fmt.Sprintf(longCursor, id, b.positions[0].Record, b.positions[0].Events, b.settled, b.given, closed)
	for _, at := range b.positions[1:] {
		text += fmt.Sprintf(laterPosition, at.Record, at.Events)
	}
	return Cursor(text)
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
	var at api.Position
	closed, rest := 0, strings.NewReader(string(c))
	_, err := fmt.Fscanf(rest, "%8s-%d-%d-%d-%x-%d", new(string), &at.Record, &at.Events, &b.settled, &b.given, &closed) // It is written again to check it.
	b.closed, b.isShort = closed == 1, fmt.Sprintf(shortCursor, id, at.Record, at.Events) == string(c)
	b.positions = []api.Position{at}
	for err == nil && rest.Len() > 0 {
		_, err = fmt.Fscanf(rest, laterPosition, &at.Record, &at.Events)
		b.positions = append(b.positions, at)
	}
	if b.cursor(id) != c && !b.isShort {
		return b, c.errForeign(id)
	}
	return b, nil
}

func (c Cursor) errForeign(id ident.Job) error {
	return api.Errorf(api.Invalid, "%.80q is no cursor of job %.8s: give the one that the last read ended with, or %q", c, id, Start)
}

// trace stands for how a row differs from what the run's own result gave it, which never changes. So it is zero for most.
// It holds nothing of the label.
func (o outcome) trace(document int, run ident.Job) uint64 {
	r, by := o.rows[document], maker{run: run}
	if r.by != nil {
		by = *r.by
	}
	if o.settled && by.run == run && !by.here && r.state != Unchecked && r.state != Disputed && r.state != Outdated {
		return 0
	}
	return xxh3.Hash(fmt.Appendln(nil, o.Place, document, r.state, r.Failure, by.run, by.here))
}
