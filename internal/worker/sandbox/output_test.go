package sandbox

import "testing"

func TestALongOutputIsNotCopiedAsItGrows(t *testing.T) {
	w, copied := &world{mostOutput: RunLongest.MostOutput()}, 0
	for range 20 {
		before := w.output
		if _, _ = w.print(make([]byte, maxOutput)); cap(w.output) != cap(before) {
			copied += len(before)
		}
	}
	if copied > 2*maxOutput {
		t.Errorf("it left %d bytes of garbage", copied)
	}
}
