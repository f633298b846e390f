package control

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
)

const (
	// abandonAfter is how long an upload is kept after its last ticket was issued, if it is never submitted or never completed.
	// Only hours that a leader has seen count, since all clocks may jump together.
	abandonAfter      = 7 * 24 * time.Hour
	sweepUploadsEvery = time.Hour
)

// uploadNotes is where each ticket leaves an empty blob, named JOB/CUSTOMER/HOUR. The sweep goes by these notes
// and not by the jobs that it finds in the store, which may be those of another cluster, or of this one before a restore.
func (s *Server) uploadNotes() string { return "uploads/" + s.Vault.Incarnation().String() + "/" }

// agreedTime waits for a time that does not rest on this ledger's clock alone, which takes a moment after it starts.
func (s *Server) agreedTime(ctx context.Context) (clock.Span, error) {
	for {
		if now, agreed := s.Clock.Now(); agreed {
			return now, nil
		} else if !sleep.For(ctx, admitPause) {
			return now, fmt.Errorf("this ledger has yet to compare its clock with another's: %w", ctx.Err())
		}
	}
}

func hourOf(now time.Time) int64 { return now.Truncate(time.Hour).Unix() }

// seeHour returns the directory's calendar, once that ends with the present hour.
func (d *localDirectory) seeHour(ctx context.Context, now time.Time) (calendar directory.Calendar, err error) {
	read := func(state *directory.State) { calendar = state.Calendar() }
	if d.inspect(read); !calendar.EndsWith(hourOf(now)) {
		_, err = d.commit(ctx, directory.Command{Hour: &directory.SeeHour{Hour: hourOf(now)}}, nil)
		d.inspect(read)
	}
	return calendar, err
}

func (c *caller) noteUpload(ctx context.Context, id ident.Job, now time.Time) error {
	if err := c.room.allowTicket(c.directory, c.id, id); err != nil {
		return err
	}
	if _, err := c.directory.seeHour(ctx, now); err != nil {
		return err
	}
	key := fmt.Sprintf("%s%s/%d/%d", c.uploadNotes(), id, c.id, hourOf(now))
	if err := c.Blobs.Put(ctx, key, strings.NewReader(""), 0); err != nil {
		return fmt.Errorf("the blob store takes no uploads: %w", err)
	}
	return nil
}

// An uploadNote says who was last given a ticket for a job, and in which hour, by the date.
type uploadNote struct {
	customer uint32
	hour     int64
	// all has the hour of each of the job's tickets, since the last is dated before others if the clocks went back.
	all []int64
}

func (s *Server) latestUploadNotes(ctx context.Context) (map[ident.Job]uploadNote, error) {
	latest := map[ident.Job]uploadNote{}
	for info, err := range s.Blobs.List(ctx, s.uploadNotes()) {
		if err != nil {
			return nil, err
		}
		var id ident.Job
		var note uploadNote
		name, rest, _ := strings.Cut(strings.TrimPrefix(info.Key, s.uploadNotes()), "/")
		_, err := fmt.Sscanf(rest, "%d/%d", &note.customer, &note.hour)
		if err != nil || id.UnmarshalText([]byte(name)) != nil {
			continue
		}
		all := append(latest[id].all, note.hour)
		if note.hour < latest[id].hour {
			note = latest[id]
		}
		note.all = all
		latest[id] = note
	}
	return latest, nil
}

// sweepUploads removes the uploads that their customers have given up, for as long as this node leads.
func (s *Server) sweepUploads(ctx context.Context, d *localDirectory) {
	for wait := time.Duration(0); sleep.For(ctx, wait); {
		wait = sweepUploadsEvery
		if err := s.sweepUploadsOnce(ctx, d); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot remove abandoned uploads", "error", err)
			wait = sweepEvery
		}
	}
}

func (s *Server) sweepUploadsOnce(ctx context.Context, d *localDirectory) error {
	now, err := s.agreedTime(ctx)
	if err != nil {
		return err
	}
	notes, failures := s.latestUploadNotes(ctx)
	for id, note := range notes {
		var j directory.Job
		var bound bool
		d.inspect(func(state *directory.State) { j, bound = state.Job(id) })
		_ = s.room.allowTicket(d, note.customer, id) // A new leader learns here of the tickets that others gave.
		age, givenUp := now.Earliest.Sub(time.Unix(note.hour, 0))-time.Hour, false
		if !bound || j.Place == directory.Live { // Otherwise nothing waits, and an idle cluster writes nothing.
			calendar, err := d.seeHour(ctx, now.Latest)
			if err != nil {
				return errors.Join(failures, err)
			}
			givenUp = min(age, calendar.Since(note.all...)) > abandonAfter
		}
		switch {
		case bound && age > ticket.Lifetime && j.Place == directory.Live:
			failures = errors.Join(failures, s.sweepLive(ctx, &j, givenUp))
		case bound && age > ticket.Lifetime:
			failures = errors.Join(failures, s.closeUpload(ctx, id, j.Place.Gone()))
		case givenUp:
			failures = errors.Join(failures, s.abandon(ctx, d, id, note.customer))
		}
	}
	return failures
}

// sweepLive cancels a job whose upload was given up, which would otherwise keep its secret and its memory for ever.
func (s *Server) sweepLive(ctx context.Context, j *directory.Job, givenUp bool) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	q := query{Job: j.Order.ID, Shard: j.Shard}
	found, err := queryRPC.call(ctx, s.Mesh, j.Shard, q)
	switch {
	case err != nil || found.Missing:
	case found.Status.Stored == j.Order.Terms.Groups:
		err = s.closeUpload(ctx, q.Job, false)
	case givenUp:
		q.Steps = kernel.Entry(nil).Cancel(q.Job, "the upload broke off, and was not carried on for a week")
		_, err = queryRPC.call(ctx, s.Mesh, j.Shard, q)
	}
	return err
}

// closeUpload forgets a job's tickets, which have expired. They may have been used after the job was deleted.
func (s *Server) closeUpload(ctx context.Context, id ident.Job, deleted bool) error {
	if deleted {
		if _, err := s.removeBlobs(ctx, id); err != nil {
			return err
		}
	}
	return s.Blobs.DeletePrefix(ctx, s.uploadNotes()+id.String())
}

// abandon touches no blob until the directory has ruled out a submit here, and its claim one anywhere else.
func (s *Server) abandon(ctx context.Context, d *localDirectory, id ident.Job, customer uint32) error {
	if err := s.claimToAbandon(ctx, id); errors.Is(err, errClaimed) {
		s.Logger.Info("leaving an upload to the other cluster that it went to", "job", id)
		s.room.forgetTicket(customer, id)
		return errors.Join(s.dropList(ctx, d, customer, id), s.closeUpload(ctx, id, false))
	} else if err != nil {
		return err
	}
	if _, err := d.commit(ctx, directory.Command{Abandon: &directory.Abandon{Customer: customer, Job: id}}, nil); err != nil {
		return err
	}
	s.Logger.Info("removing an upload that was never submitted", "job", id)
	d.nudgePurges()
	return errors.Join(s.dropList(ctx, d, customer, id), s.closeUpload(ctx, id, true))
}
