package function

import (
	"os"
	"strings"
	"testing"

	"capline/internal/inference/shipped"
	"capline/internal/lab/long"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

func TestTheLengthOfWindowsVectorsFollowsOnlyTheSealedInputs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	module, loader := shipped.Module(), &Loader{MayInterpret: true, Stderr: os.Stderr}
	terms, program, err := loader.LoadNew(t.Context(), ModuleSpec(module), module, must(OpenData("../../inference/testdata/embed.model")), []byte(`{"long": "windows"}`))
	if err != nil || terms.Needs&spec.Declines == 0 || terms.LeastResultMemory(2) < int64(terms.ResultSize(2)) {
		t.Fatalf("the terms are %+v: %v", terms, err)
	}
	lengths, windows := map[int]int{}, map[int]bool{}
	for _, sealed := range []int{200, 2000} {
		for _, size := range []int{1, 1000, 2000, 8000} {
			result := must(ForInput(program, sealed).Run(t.Context(), group("Short.", strings.Repeat("~", size))))
			records := must(program.Records(result))
			if earlier, found := lengths[sealed]; found && earlier != len(result) || records[0].Label == "" {
				t.Errorf("%d bytes, sealed in %d, have a result of %d, and others of %d", size, sealed, len(result), earlier)
			}
			lengths[sealed] = len(result)
			if hasRoom := size < 8000 || sealed > 200; hasRoom != (records[1].Failure == exchange.NoFailure) {
				t.Errorf("%d bytes, sealed in %d, have the failure %v", size, sealed, records[1].Failure)
			} else if hasRoom {
				windows[len(records[1].Fields[0].Vectors())] = true
			}
		}
	}
	if len(windows) != 4 || lengths[200] >= lengths[2000] || lengths[200] > terms.ResultSize(2)/10 {
		t.Errorf("the numbers of windows are %v, and the lengths %v of at most %d", windows, lengths, terms.ResultSize(2))
	}
}
