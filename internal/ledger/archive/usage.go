package archive

import (
	"context"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/ledger/usage"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// customerRPC returns the name that a job's customer was invited under.
var customerRPC = rpc.Path[ident.Job, string]("/v1/control/customer")

func (s *Store) serveCustomer(_ context.Context, id ident.Job) (name string, _ error) {
	d, err := s.Directory.Leading()
	if err != nil {
		return "", err
	}
	err = api.Errorf(api.Unavailable, "the directory's leader has yet to learn of job %s", id)
	d.Inspect(func(state *directory.State) {
		if j, known := state.Job(id); known {
			name, err = state.InvitedAs(j.Customer), nil
		}
	})
	return name, err
}

func (s *Store) newUsageBook() *usage.Book {
	return usage.New(usage.Config{
		Vault: s.Vault, Blobs: s.Blobs, Logger: s.Logger,
		CustomerOf: func(ctx context.Context, id ident.Job) (string, error) {
			return customerRPC.Call(ctx, s.Mesh, layout.Directory, id)
		},
		Now: func() time.Time {
			now, _ := s.Clock.Now()
			return now.Latest
		},
	})
}
