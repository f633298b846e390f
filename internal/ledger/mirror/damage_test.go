package mirror

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

func TestADamagedFileOfTheRightSizeIsCopiedAgain(t *testing.T) {
	store, shared, dir := must.Get(blob.Open(t.TempDir())), pack.Copy{Index: ident.Hash{1}}, t.TempDir()
	hash := ident.Hash(sha256.Sum256([]byte("right")))
	must.Get(0, store.Put(t.Context(), shared.Folder()+hash.String(), strings.NewReader("right"), 5))
	must.Get(fillOne(t.Context(), store, shared, dir))
	file := filepath.Join(dir, pack.MirrorPath(shared.Index, hash))
	for content, want := range map[string]int64{"wrong": 5, "right": 0} {
		must.Get(0, os.WriteFile(file, []byte(content), 0o644))
		if copied := must.Get(fillOne(t.Context(), store, shared, dir)); copied != want || string(must.Get(os.ReadFile(file))) != "right" {
			t.Errorf("over a file that is %s it copied %d bytes", content, copied)
		}
	}
}
