package export

import (
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatComesJustAfterTheLastLookStays(t *testing.T) {
	path := filepath.Join(t.TempDir(), "labels.csv")
	err := replaceFile(path, func(io.Writer) error { return nil }, sha256.New(), func() error {
		if _, err := os.Stat(path); err == nil {
			return fs.ErrExist
		}
		return os.WriteFile(path, []byte("another's"), 0o600)
	})
	if text, _ := os.ReadFile(path); !errors.Is(err, fs.ErrExist) || string(text) != "another's" {
		t.Errorf("got %v, and the file has %q", err, text)
	}
}
