package volunteer

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
)

func TestNoCopyOfTheRecordOutlastsACrash(t *testing.T) {
	staged := filepath.Join(t.TempDir(), ".writing-123")
	must.Get(0, os.WriteFile(staged, []byte("the invitation"), 0o600))
	must.Get(0, must.Get(openFolder(t.Context(), filepath.Dir(staged), 0)).close())
	if _, err := os.Stat(staged); err == nil {
		t.Error("it is still there")
	}
}
