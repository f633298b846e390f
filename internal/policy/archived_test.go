package policy_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/archive"
	"capline/internal/proto/ident"
)

func TestAMergeFindsAnOverrunInTheArchiveOfAJobThatFewOwnersRead(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(9000, 1)
	j := f.submit(terms(50, 2))
	f.finish(j, time.Minute)
	var stored bytes.Buffer
	must.Get(0, j.Snapshot()(&stored))
	if loaded := must.Get(kernel.LoadArchive(bytes.NewReader(stored.Bytes()), nil, nil)); !reflect.DeepEqual(slices.Collect(loaded.Exposures()), slices.Collect(j.Exposures())) {
		t.Error("the archive has other accounts")
	}
	var readers []ident.Enrollment
	for e := ident.Enrollment(1); len(readers) < 12; e++ {
		if j.Exposure(e) > 0 {
			readers = append(readers, e)
		}
	}
	merged := must.Get(kernel.LoadArchive(&stored, []roster.Merge{readers}, nil))
	given := archive.GrantsIn(j, 0, j.Attempts(), func(ident.Enrollment) bool { return true })
	if want := len(given.To(readers)); int(merged.Exposure(readers[0])) != want || len(merged.Overruns()) != 1 {
		t.Errorf("an owner of %d groups has the exposure %d, and the overruns are %v", want, merged.Exposure(readers[0]), merged.Overruns())
	}
}
