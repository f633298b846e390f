package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
)

// Verified describes a backup that can be restored.
type Verified struct {
	Origin    string    `json:"-"`
	Taken     time.Time `json:"taken"`
	Shards    int       `json:"shards"`
	Owners    int       `json:"owners"`
	Customers int       `json:"customers"`
	Archived  int       `json:"archived_jobs"`
	// Running, Lost and Caveats are as Restored's Ended, Lost and Caveats.
	Running []ident.Job `json:"running_jobs"`
	Lost    []ident.Job `json:"lost_jobs,omitempty"`
	Caveats []string    `json:"caveats,omitempty"`
}

// Verify does in memory all that a restore does with a backup, or with a blob store or a copy of one.
// It reads nothing else, and writes nothing.
func Verify(ctx context.Context, from string, config setup.LedgerConfig) (Verified, error) {
	source, err := readSource(ctx, from, config)
	if err != nil {
		return Verified{}, err
	}
	r, err := endJobs(ctx, source)
	if err != nil {
		return Verified{}, err
	}
	if len(r.unread) > 0 {
		return Verified{}, fmt.Errorf("%s is not whole. %s", from, strings.Join(r.unread, " "))
	}
	state := r.directory
	v := Verified{
		Origin: r.origin(), Taken: r.taken, Shards: len(r.copies), Owners: state.Enrollments(), Customers: len(state.Accounts(directory.Customer)),
		Running: directory.WholeIDs(state, r.ended), Caveats: r.caveats(),
	}
	v.Lost = directory.WholeIDs(state, state.Restart(state.Layout(), r.copies))
	for j := range state.AllJobs() {
		if all := state.Slices(j.Order.ID); len(all) > 0 && !slices.ContainsFunc(all, func(slice directory.Job) bool { return slice.Place != directory.Archived }) {
			v.Archived++
		}
	}
	return v, nil
}
