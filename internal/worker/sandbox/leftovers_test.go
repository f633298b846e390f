package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"testing"
	"time"
)

func TestTheCodeThatAKilledProgramLeftIsRemoved(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	left, _ := machineCode{"a/b": nil}.layOut()
	inUse, _ := machineCode{}.layOut()
	if err := os.Chtimes(left, time.Time{}, time.Now().AddDate(0, 0, -2)); err != nil {
		t.Fatal(err)
	}
	swept = sync.Once{} // The next program starts.
	machineCode{}.layOut()
	_, leftErr := os.Stat(left)
	if _, err := os.Stat(inUse); err != nil || !errors.Is(leftErr, fs.ErrNotExist) {
		t.Errorf("the folder in use gives %v, and the old one %v", err, leftErr)
	}
}
