package blob

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
)

func TestADownloadThatBreaksOffGoesOnForAsLongAsItGetsFurther(t *testing.T) {
	useProfile(t, "", "[default]\n"+someKeys)
	const size, step = 10_000, 1000 // No answer brings more than a step.
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for stuckAt, isWhole := range map[int]bool{size: true, size / 2: false} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var first, last int
			_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("Last-Modified", "Mon, 01 Jan 2001 00:00:00 GMT")
			w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, size))
			w.Header().Set("Content-Length", fmt.Sprint(last+1-first))
			w.WriteHeader(http.StatusPartialContent)
			_, _ = w.Write(content[first:min(first+step, stuckAt)]) // The server closes a connection whose answer is short.
		}))
		file := must.Get(os.Create(filepath.Join(t.TempDir(), "object")))
		err := must.Get(OpenInput("s3://bkt/key?region=r&endpoint="+store.URL, 0)).Copy(t.Context(), file, Object{Size: size, key: "key"}, 0, size)
		store.Close()
		must.Get(0, file.Close())
		if isWhole && err != nil || !isWhole && !errors.Is(err, ErrAway) {
			t.Errorf("with %d bytes to be had it gives %v", stuckAt, err)
		}
		if got := must.Get(os.ReadFile(file.Name())); !bytes.Equal(got, content[:stuckAt]) {
			t.Errorf("of %d bytes to be had, %d were kept", stuckAt, len(got))
		}
	}
}
