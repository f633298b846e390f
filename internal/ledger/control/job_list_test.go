package control

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

func TestNoJobIsReadOnceTheCallsTimeHasRunOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var read atomic.Int32
		_, err := eachJob(ctx, make([]ident.Job, 10*fanOut), func(ctx context.Context, _ ident.Job) (int, error) {
			read.Add(1)
			<-ctx.Done()
			return 0, nil
		})
		if err == nil || read.Load() != fanOut {
			t.Errorf("%d jobs were read: %v", read.Load(), err)
		}
	})
}

func TestAPageOfJobsEndsByItsEncodedBytes(t *testing.T) {
	named := api.JobStatus{Names: map[ident.Enrollment]string{}}
	for e := range ident.Enrollment(1000) {
		named.Names[e] = strings.Repeat("x", directory.MaxName)
	}
	overrun := api.JobStatus{Status: job.Status{Overruns: []job.Overrun{{Groups: slices.Repeat([]uint32{599_999, 0}, 10_000)}}}}
	for _, status := range []api.JobStatus{named, overrun} {
		synctest.Test(t, func(t *testing.T) {
			each := encodedBytes(status)
			page, err := fillPage(t.Context(), make([]listed, api.MaxJobsPage), func(context.Context, ident.Job) (int, int, error) {
				time.Sleep(time.Millisecond)
				return 0, each, nil
			})
			if err != nil || len(page) == 0 || each < 60_000 || (len(page)-fanOut)*each > api.PageBytes || len(page)*each > api.MaxReply {
				t.Errorf("a page has %d statuses of %d bytes: %v", len(page), each, err)
			}
		})
	}
}

func TestAPageIsNotCutOffWhileItMovesAndTheNextGoesOnFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 500
		var reads atomic.Int32
		store := make(chan struct{}, 1) // It gives one archive a second.
		left, pages := slices.Repeat([]listed{{groups: 600_000}}, count), 0
		for ; len(left) > 0; pages++ {
			ctx, cancel := headway.Within(t.Context(), rpc.AnswerWithin)
			page, err := fillPage(ctx, left, func(ctx context.Context, _ ident.Job) (int, int, error) {
				store <- struct{}{}
				defer func() { <-store }()
				reads.Add(1)
				sleep.For(ctx, time.Second)
				return 0, 0, ctx.Err()
			})
			if cancel(); err != nil {
				t.Fatal(err)
			}
			left = left[len(page):]
		}
		if reads.Load() != count || pages < count/60 {
			t.Errorf("%d jobs were read in %d pages", reads.Load(), pages)
		}
	})
}

// withOwners returns a directory, and a way to merge two of its owners by their places from zero.
func withOwners(count int) (_ *directory.State, merge func(a, b int)) {
	state := directory.Found(layout.Layout{}, ident.Hash{1}, ident.Hash{})
	invite := &directory.Invite{Role: directory.Owner}
	for i := range count {
		name := fmt.Sprint("owner-", i)
		invite.Invitees = append(invite.Invitees, directory.Invitee{Name: name, Hash: sha256.Sum256([]byte(name))})
	}
	state.Apply(directory.Encode(directory.Command{Invite: invite}), false)
	return state, func(a, b int) {
		names := []string{invite.Invitees[a].Name, invite.Invitees[b].Name}
		state.Apply(directory.Encode(directory.Command{Merge: &directory.Merge{Seen: state.Version(), Names: names}}), false)
	}
}

func TestEveryMergeIsListed(t *testing.T) {
	const count = api.MaxPage + 50
	state, merge := withOwners(2 * count)
	for i := range count {
		merge(2*i, 2*i+1)
	}
	if list := listMerges(func(read func(*directory.State)) { read(state) }); len(list.Merges) != count || list.Merges[0].Names[0] != "owner-0" {
		t.Errorf("%d of %d merges are listed", len(list.Merges), count)
	}
}
