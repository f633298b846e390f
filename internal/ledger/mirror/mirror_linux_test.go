package mirror

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/pack"
)

func TestAWebServerCanEnterTheFoldersWhateverTheUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	dir := filepath.Join(t.TempDir(), "www", "data")
	must.Get(fillOne(t.Context(), must.Get(blob.Open(t.TempDir())), pack.Copy{}, dir))
	for _, folder := range []string{filepath.Dir(dir), dir, filepath.Join(dir, pack.Copy{}.Index.String())} {
		if mode := must.Get(os.Stat(folder)).Mode(); mode&0o005 != 0o005 {
			t.Errorf("%s is %v", folder, mode)
		}
	}
}
