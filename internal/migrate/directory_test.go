package migrate

import (
	"fmt"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// The outcomes for version 3 are those of release 59ac79b's own code.
func TestARestoreInAnEarlierLogStillKeepsTheCopyThatAnArchiveTiesWith(t *testing.T) {
	const copied = 50
	customer, order := ident.Hash{2}, job.Order{ID: ident.Job{1}, Terms: job.Terms{Groups: 9, Cap: 9, Checks: 1, Weight: 1}}
	for _, test := range []struct {
		version  byte
		archives []uint64
		want     string
	}{
		{3, []uint64{copied - 1, copied}, "the copy"},
		{3, []uint64{copied, copied + 1}, "archive 51"},
		{3, []uint64{copied + 1, copied}, "archive 51"},
		{3, []uint64{copied, 0}, "archive 0"},
		{4, []uint64{copied - 1}, "the copy"},
		{4, []uint64{copied - 1, copied}, "archive 50"},
	} {
		d := Directory{directory.Found(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3)), ident.Hash{1}, customer)}
		must.Get(0, d.Do(directory.Command{Bind: &directory.Bind{Customer: 1, Order: order}}).Err)
		d.Restart(d.Layout(), map[ident.Shard]directory.Copy{d.Jobs()[0].Shard: {Version: d.Version(), Jobs: map[ident.Job]uint64{order.ID: copied}}})
		inherit := directory.Inherit{Last: true}
		for _, work := range test.archives {
			archive := &directory.Archive{Key: fmt.Sprint("archive ", work), Work: work}
			inherit.Facts = append(inherit.Facts, directory.Fact{Job: &directory.JobFact{Order: order, Customer: customer, Place: directory.Archived, Archive: archive}})
		}
		entry := directory.Command{Inherit: &inherit}.Append([]byte{test.version})
		must.Get(0, d.Apply(entry, true)[0].Err)
		got := "the copy"
		if j := d.Jobs()[0]; j.Archive != nil {
			got = j.Archive.Key
		}
		if got != test.want {
			t.Errorf("of the archives %v, version %d keeps %s", test.archives, test.version, got)
		}
	}
}
