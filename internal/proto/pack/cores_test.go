package pack_test

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// A slowFile takes a second for each part.
type slowFile struct{}

func (slowFile) ReadAt(to []byte, offset int64) (int, error) {
	if offset%spec.DataPartBytes == 0 {
		time.Sleep(time.Second)
	}
	return len(to), nil
}

func TestAFileIsCheckedOnNoMoreCoresThanAreLent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if must.Get(pack.HashParts(t.Context(), slowFile{}, spec.Data{Bytes: 3 * spec.DataPartBytes}, 1)); time.Since(began) != 3*time.Second {
			t.Errorf("three parts took %v on one core", time.Since(began))
		}
	})
}
