package sweep

import (
	"context"
	"fmt"
	"strings"

	"capline/internal/ledger/capacity"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/ident"
)

// The bounds on jobs that are never submitted are counted in the leader's memory. A new leader counts them again from the notes in the store.

// dataNote follows JOB/ in the name of an empty blob, beside the notes of the job's tickets.
const dataNote = "data/%d-%s"

// Recall comes before any room is given to a job that is not bound. It reads the store once in a tenure.
func (s *Sweeper) Recall(ctx context.Context, d *dirlog.Log) error {
	if err := s.recalling.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.recalling.Release(1)
	tenure, folder := d.LeaderChanged(), uploadNotes(s.Vault.Incarnation())
	if s.recalled == tenure {
		return nil
	}
	for info, err := range s.Blobs.List(ctx, folder) {
		if err != nil {
			return fmt.Errorf("the blob store does not list the uploads that have begun: %w", err)
		}
		var id ident.Job
		var customer uint32
		var data capacity.Data
		name, rest, _ := strings.Cut(strings.TrimPrefix(info.Key, folder), "/")
		if id.UnmarshalText([]byte(name)) != nil {
			continue
		}
		if _, err := fmt.Sscanf(rest, "%d/", &customer); err == nil {
			_ = s.Room.AllowTicket(d, customer, id) // A refusal leaves the customer at its limit.
		} else if _, err := fmt.Sscanf(rest, dataNote, &data.Bytes, &data.Name); err == nil {
			s.Room.RecallData(id, data)
		}
	}
	s.recalled = tenure
	return nil
}

// NoteData comes before a placer has leave to store the index of a job's data.
func (s *Sweeper) NoteData(ctx context.Context, id ident.Job, data capacity.Data) error {
	return s.putNote(ctx, id, fmt.Sprintf(dataNote, data.Bytes, data.Name))
}

func (s *Sweeper) putNote(ctx context.Context, id ident.Job, name string) error {
	if err := s.Blobs.Put(ctx, uploadNotes(s.Vault.Incarnation())+id.String()+"/"+name, strings.NewReader(""), 0); err != nil {
		return fmt.Errorf("the blob store takes no uploads: %w", err)
	}
	return nil
}
