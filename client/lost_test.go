package client

import (
	"crypto/sha256"
	"io"
	"net/http"
	"sync"
	"testing"

	"capline/internal/customer/upload"
)

// losing answers so many uploads of each blob as a placer does, and stores nothing.
func (m *mockCluster) losing(times int) {
	var mu sync.Mutex
	lost := map[string]int{}
	m.onUpload(func(_ int, w http.ResponseWriter, r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if r.Method != http.MethodPut || lost[r.URL.Path] == times {
			return false
		}
		lost[r.URL.Path]++
		data, _ := io.ReadAll(r.Body) // Its sender may give it up.
		_, _ = io.WriteString(w, Hash(sha256.Sum256(data)).String())
		return true
	})
}

func TestABlobThatTheStoreTookAndLostIsSentAgainAFewTimes(t *testing.T) {
	m, groups := newCluster(t, 2), corpus(90, 60_000)
	c, in := m.client(Options{}), InputOf(groups)
	m.losing(1)
	j := must(NewJob(t.TempDir(), in, halfCap))
	m.checkDelivers(must(c.Submit(t.Context(), j, in, nil)), j, groups)
	m.losing(upload.MostLosses + 1)
	if _, err := c.Submit(t.Context(), must(NewJob(t.TempDir(), in, halfCap)), in, nil); CodeOf(err) != Incomplete {
		t.Errorf("a store that keeps nothing gives %v", err)
	}
}
