package export

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileBehindALinkIsReplacedWholeOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	link, target := filepath.Join(dir, "labels.csv"), filepath.Join(dir, "share.csv")
	if err := os.Symlink("share.csv", link); err != nil {
		t.Skip(err)
	}
	for _, step := range []struct {
		text, want string
		failure    error
	}{{"half", "", io.ErrUnexpectedEOF}, {"first", "first", nil}, {"half", "first", io.ErrUnexpectedEOF}, {"second", "second", nil}} {
		err := Guard{}.Write(t.Context(), Destination{Path: link, Overwrite: true}, func(w io.Writer) error {
			_, err := io.WriteString(w, step.text)
			return errors.Join(err, step.failure)
		})
		got, _ := os.ReadFile(target)
		if _, unlinked := os.Readlink(link); !errors.Is(err, step.failure) || string(got) != step.want || unlinked != nil {
			t.Fatalf("after %+v the file has %q (%v, %v)", step, got, err, unlinked)
		}
	}
}
