package submit

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/spec"
)

func TestOnlyAnUploadWithAFamilyThatMayFillItsResultIsKeptFromEarlierWorkers(t *testing.T) {
	module := functiontest.Tiny{Text: `{"abi": 1, "combine": true, "result_bytes": 255, "summary_bytes": 256}`}.Assemble()
	for members, want := range map[int]spec.Format{62: spec.Matched, 63: spec.Fitted} {
		rows, path := "id,family,text\nloose,,a note\n", filepath.Join(t.TempDir(), "in.csv")
		for i := range members {
			rows += fmt.Sprintf("%d,archive,page %[1]d\n", i)
		}
		must.Get(0, os.WriteFile(path, []byte(rows), 0o600))
		scanned := must.Get(intake.Scan(t.Context(), path, intake.Options{}))
		defer scanned.Close()
		in := jobdir.Input{Groups: scanned.Groups, Scanned: &jobdir.Scanned{Sent: scanned, Kept: new(intake.Input)}}
		j := must.Get(jobdir.NewJob(t.TempDir(), in, jobdir.Options{Cap: jobdir.Percent(100), Module: module}))
		unmeasured := must.Get(rerunRecord(t.Context(), j, new(RerunOptions)))
		must.Get(0, j.Contents().SaveSizes(jobdir.SizesOf(scanned)))
		rerun := must.Get(rerunRecord(t.Context(), j, new(RerunOptions)))
		if first := j.Terms().Function; first.Format != want || rerun.Terms.Function != first || unmeasured.Terms.Function.Format != spec.Fitted {
			t.Errorf("a family of %d gives the format %d, a rerun %d, and one that lacks the sizes %d", members, first.Format, rerun.Terms.Function.Format, unmeasured.Terms.Function.Format)
		}
	}
}
