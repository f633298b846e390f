package submit

import (
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

func TestARerunDeclaresTheDocumentsThatEachSliceRuns(t *testing.T) {
	j := must.Get(jobdir.NewJob(t.TempDir(), jobdir.Input{Groups: 6}, jobdir.Options{Cap: jobdir.Percent(100)}))
	sizes, skipped := jobdir.Sizes{Documents: make([]uint32, 6)}, pack.NewGroupSet(6)
	for group, documents := range []uint32{1, 2, 7, 40, 1, 9} {
		sizes.Documents[j.InputGroup(uint32(group))] = documents
	}
	skipped.Add(2)
	skipped.Add(5)
	if err := j.Contents().SaveSizes(sizes); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		cut  job.Cut
		want []uint64
	}{{nil, []uint64{44}}, {job.Cut{3, 3}, []uint64{3, 41}}} {
		err := j.Update(func(course *jobdir.Course) { course.Cut = c.cut })
		if got := documentsToRun(j, &pack.Manifest{Skipped: skipped}); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("with the cut %v it declares %v: %v", c.cut, got, err)
		}
	}
}
