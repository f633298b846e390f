package blob_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"capline/internal/lab/blobtest"
	"capline/internal/lab/drill/s3front"
)

func TestDeletionsTakeTurnsToListVersionsAndHoldUpNoSwap(t *testing.T) {
	const deletions, atOnce = 30, 2
	var listed sync.Map // by prefix, since a slow listing is sent again
	entered, released := make(chan string, deletions+1), make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	s := open(t, blobtest.Proxy(t, startFront(t, s3front.Rules{ObjectLock: true}).URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if prefix := r.URL.Query().Get("prefix"); r.URL.Query().Has("versions") {
			if _, again := listed.LoadOrStore(prefix, true); !again {
				entered <- prefix
			}
			<-released
		}
		store.ServeHTTP(w, r)
	}))
	var deleting sync.WaitGroup
	defer deleting.Wait()
	defer release()
	for i := range deletions {
		deleting.Go(func() {
			if err := s.DeletePrefix(t.Context(), fmt.Sprint("keys/", i)); err != nil {
				t.Error(err)
			}
		})
	}
	for range atOnce {
		<-entered
	}
	impatient, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	expect(t, s.DeletePrefix(impatient, "keys/late"), context.DeadlineExceeded)
	if len(entered) > 0 {
		t.Fatalf("the store has %d listings of versions at once", atOnce+len(entered))
	}

	version, err := s.Swap(t.Context(), "mark", "", []byte("0"))
	for i := 1; i < 20 && err == nil && len(entered) == 0; i++ { // On a busy host a swap may give up its listing unsent.
		version, err = s.Swap(t.Context(), "mark", version, fmt.Append(nil, i))
	}
	if expect(t, err, nil); len(entered) == 0 || <-entered != "mark" {
		t.Error("a swap's look for old versions waited behind the deletions")
	}
}
