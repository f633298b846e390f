package sweep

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
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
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
func uploadNotes(incarnation ident.Hash) string { return "uploads/" + incarnation.String() + "/" }

func hourOf(now time.Time) int64 { return now.Truncate(time.Hour).Unix() }

// seeHour returns the directory's calendar, once that ends with the present hour.
func seeHour(ctx context.Context, d *dirlog.Log, now time.Time) (calendar directory.Calendar, err error) {
	read := func(state *directory.State) { calendar = state.Calendar() }
	d.Inspect(read)
	if !calendar.EndsWith(hourOf(now)) {
		_, err = d.Commit(ctx, directory.Command{Hour: &directory.SeeHour{Hour: hourOf(now)}}, nil)
		d.Inspect(read)
	}
	return calendar, err
}

// NoteUpload comes before a customer is given a ticket for a job.
func (s *Sweeper) NoteUpload(ctx context.Context, d *dirlog.Log, customer uint32, id ident.Job, now time.Time) error {
	if err := s.Recall(ctx, d); err != nil {
		return err
	}
	if err := s.Room.AllowTicket(d, customer, id); err != nil {
		return err
	}
	if _, err := seeHour(ctx, d, now); err != nil {
		return err
	}
	return s.putNote(ctx, id, fmt.Sprintf("%d/%d", customer, hourOf(now)))
}

// An uploadNote says who was last given a ticket for a job, and in which hour, by the date.
type uploadNote struct {
	customer uint32
	hour     int64
	// all has the hour of each of the job's tickets, since the last is dated before others if the clocks went back.
	all []int64
}

func (n uploadNote) age(now clock.Span) time.Duration {
	return now.Earliest.Sub(time.Unix(n.hour, 0)) - time.Hour
}

// isGivenUp also has the directory see the present hour.
func (n uploadNote) isGivenUp(ctx context.Context, d *dirlog.Log, now clock.Span) (bool, error) {
	calendar, err := seeHour(ctx, d, now.Latest)
	return err == nil && min(n.age(now), calendar.Since(n.all...)) > abandonAfter, err
}

func (s *Sweeper) latestUploadNotes(ctx context.Context, incarnation ident.Hash) (map[ident.Job]uploadNote, error) {
	latest := map[ident.Job]uploadNote{}
	for info, err := range s.Blobs.List(ctx, uploadNotes(incarnation)) {
		if err != nil {
			return nil, err
		}
		var id ident.Job
		var note uploadNote
		name, rest, _ := strings.Cut(strings.TrimPrefix(info.Key, uploadNotes(incarnation)), "/")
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
func (s *Sweeper) sweepUploads(ctx context.Context, d *dirlog.Log) {
	for wait := time.Duration(0); sleep.For(ctx, wait); {
		wait = sweepUploadsEvery
		if err := s.sweepUploadsOnce(ctx, d); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot remove abandoned uploads", "error", err)
			wait = sweepEvery
		}
	}
}

func (s *Sweeper) sweepUploadsOnce(ctx context.Context, d *dirlog.Log) error {
	if err := s.Recall(ctx, d); err != nil { // Here it has no call's time limit.
		return err
	}
	now, err := s.Clock.Agreed(ctx)
	if err != nil {
		return err
	}
	notes, failures := s.latestUploadNotes(ctx, s.Vault.Incarnation())
	if failures == nil {
		failures = s.sweepStranded(ctx, d, now, notes)
	}
	for id, note := range notes {
		var j directory.Job
		var bound bool
		d.Inspect(func(state *directory.State) { j, bound = state.Job(id) })
		age, givenUp := note.age(now), false
		if !bound || j.Place == directory.Live { // Otherwise nothing waits, and an idle cluster writes nothing.
			if givenUp, err = note.isGivenUp(ctx, d, now); err != nil {
				return errors.Join(failures, err)
			}
		}
		switch {
		case bound && age > ticket.Lifetime && j.Place == directory.Live:
			failures = errors.Join(failures, s.sweepLive(ctx, d, &j, givenUp))
		case bound && age > ticket.Lifetime:
			failures = errors.Join(failures, s.closeUpload(ctx, d, id, j.Place.Gone()))
		case givenUp:
			failures = errors.Join(failures, s.abandon(ctx, d, id, note.customer))
		}
	}
	return failures
}

// sweepLive cancels a job whose upload was given up, which would otherwise keep its secret and its memory for ever.
func (s *Sweeper) sweepLive(ctx context.Context, d *dirlog.Log, j *directory.Job, givenUp bool) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	status, err := s.AskShard(ctx, j, nil)
	switch {
	case err != nil || status == nil:
	case status.Stored == j.Order.Terms.Groups:
		err = s.closeUpload(ctx, d, j.Order.ID, false)
	case givenUp:
		_, err = s.AskShard(ctx, j, kernel.Entry(nil).Cancel(j.Order.ID, "the upload broke off, and was not carried on for a week"))
	}
	return err
}

// closeUpload forgets a job's tickets, once it needs none. They may have been used after the job was deleted.
func (s *Sweeper) closeUpload(ctx context.Context, d *dirlog.Log, id ident.Job, deleted bool) error {
	if deleted {
		if _, err := s.removeBlobs(ctx, d, id); err != nil {
			return err
		}
	}
	return s.Blobs.DeletePrefix(ctx, uploadNotes(s.Vault.Incarnation())+id.String())
}

// abandon touches no blob until the directory has ruled out a submit here, and its claim one anywhere else.
func (s *Sweeper) abandon(ctx context.Context, d *dirlog.Log, id ident.Job, customer uint32) error {
	if err := s.claimToAbandon(ctx, id); errors.Is(err, errClaimed) {
		s.Logger.Info("leaving an upload to the other cluster that it went to", "job", id)
		s.Room.ForgetTicket(customer, id)
		return errors.Join(s.DropList(ctx, d, customer, id), s.closeUpload(ctx, d, id, false))
	} else if err != nil {
		return err
	}
	if _, err := d.Commit(ctx, directory.Command{Abandon: &directory.Abandon{Customer: customer, Job: id}}, nil); err != nil {
		return err
	}
	s.Logger.Info("removing an upload that was never submitted", "job", id)
	s.NoteDeletion()
	return errors.Join(s.DropList(ctx, d, customer, id), s.closeUpload(ctx, d, id, true))
}
