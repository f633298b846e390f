package job

import (
	"testing"

	"capline/internal/proto/spec"
)

func TestAJobAsksMachinesForTheMemoryOfItsLargeResults(t *testing.T) {
	function := spec.Spec{Module: spec.Hash{1}, Format: spec.MatchedOneByOne, MemoryMiB: 256, Large: true, ResultBytes: 1 << 20}
	if got := (Terms{Groups: 3, Documents: 180, Function: function}).MemoryMiB(3000, 0); got != 256+2*60+1 {
		t.Errorf("it asks for %d MiB", got)
	}
}
