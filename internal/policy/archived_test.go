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
	"capline/internal/proto/ident"
)

func TestAMergeFindsAnOverrunInTheArchiveOfAJobThatFewOwnersRead(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(9000, 1)
	j := f.submit(terms(50, 2))
	f.finish(j, time.Minute)
	var archive bytes.Buffer
	must.Get(0, j.Snapshot()(&archive))
	if loaded := must.Get(kernel.LoadArchive(bytes.NewReader(archive.Bytes()), nil, nil)); !reflect.DeepEqual(slices.Collect(loaded.Exposures()), slices.Collect(j.Exposures())) {
		t.Error("the archive has other accounts")
	}
	var readers []ident.Enrollment
	for e := ident.Enrollment(1); len(readers) < 12; e++ {
		if j.Exposure(e) > 0 {
			readers = append(readers, e)
		}
	}
	merged := must.Get(kernel.LoadArchive(&archive, []roster.Merge{readers}, nil))
	if want := len(j.GivenTo(readers)); int(merged.Exposure(readers[0])) != want || len(merged.Overruns()) != 1 {
		t.Errorf("an owner of %d groups has the exposure %d, and the overruns are %v", want, merged.Exposure(readers[0]), merged.Overruns())
	}
}
