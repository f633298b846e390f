package safefile

import (
	"bytes"
	"io"
	"testing"
)

func TestALargeCopyIsSyncedAsItGoes(t *testing.T) {
	const size = 2*syncEvery + 1
	syncs := 0
	written, err := CopySteadily(io.Discard, func() error { syncs++; return nil }, bytes.NewReader(make([]byte, size)))
	if written != size || syncs != 2 || err != nil {
		t.Errorf("%d bytes took %d syncs: %v", written, syncs, err)
	}
}
