package escrow

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/layout"
)

const bulkFolder, bulkKey = "kept/bulk/job", bulkFolder + "/segment"

// A buffering store reads all of a blob before it sends any, as a bucket's client does.
type buffering struct {
	blob.Store
	server *httptest.Server
}

func (b buffering) Put(ctx context.Context, _ string, r io.Reader, _ int64) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	response, err := b.server.Client().Do(must.Get(http.NewRequestWithContext(ctx, http.MethodPut, b.server.URL, bytes.NewReader(data))))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestADeletionWaitsOnlyForAWriteWhoseLastByteHasLeft(t *testing.T) {
	const size = 32 << 20 // more than sockets hold
	for _, read := range []int64{1, size} {
		arrived, answer := make(chan struct{}), make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.CopyN(io.Discard, r.Body, read)
			close(arrived)
			<-answer
		}))
		s := must.Get(Open(Config{
			Store: buffering{server: server}, Folders: []string{"kept/"}, Bulk: "kept/bulk/", Dir: t.TempDir(), Client: new(http.Client),
			Ledgers: func() []layout.Node { return nil }, Logger: slog.New(slog.DiscardHandler),
		}))
		ended := make(chan error, 1)
		go func() { ended <- s.Put(t.Context(), bulkKey, bytes.NewReader(make([]byte, size)), size) }()
		<-arrived
		if s.EndWrites("kept/bulk/other") {
			t.Error("another folder's deletion waits")
		}
		if read == size {
			s.EndWrites(bulkFolder)
			time.Sleep(50 * time.Millisecond)
			if !s.EndWrites(bulkFolder) {
				t.Error("the deletion does not wait for the store's answer")
			}
			close(answer)
		} else {
			s.EndWrites(bulkFolder)
		}
		if err := <-ended; !errors.Is(err, context.Canceled) || s.EndWrites(bulkFolder) || len(s.own()) > 0 {
			t.Errorf("with %d bytes read the write gives %v, and the deletion waits or a copy is left", read, err)
		}
		if err := s.Put(t.Context(), bulkKey, strings.NewReader("late"), 4); !errors.Is(err, errFolderEnded) {
			t.Errorf("a later write gives %v", err)
		}
		if read < size {
			close(answer)
		}
		server.Close()
		s.Close()
	}
}
