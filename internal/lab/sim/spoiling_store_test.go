package sim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/drill/s3front"
)

const (
	// longestStall is how long a server may wait for a small request that makes no progress.
	longestStall = 11 * time.Second
	// lateBy is how long after its caller has given up a late request lands.
	lateBy = 2 * time.Second
	// attempts is how often the S3 client makes a request before its caller hears of a failure.
	attempts = 3

	noFault, lateRequest = "no fault", "a late request"
)

// A spoilingStore is a bucket with versions on the simulated network, which servers reach with their real S3 client.
// In each step of a story it spoils the first request of every kind, and as the seed picks, the client's repeats too.
type spoilingStore struct {
	world *world
	host  *host
	front *s3front.Store
	way   string
	seed  int

	mu   sync.Mutex
	step string
	// spared has the kinds that are no longer spoilt.
	spared map[string]bool
	// spoilt counts the requests by step and kind, and served what the bucket has done.
	spoilt map[[2]string]int
	served map[deed]int
}

// ways adds to blobtest's those that take time, which costs nothing on this clock.
func (s *spoilingStore) ways() map[string]blobtest.Rule {
	ways := maps.Clone(blobtest.Spoilers)
	ways[noFault] = func(w http.ResponseWriter, r *http.Request, store http.Handler) { store.ServeHTTP(w, r) }
	ways["a stalled request"] = func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { s.stall(r, longestSilence(r)) }
	ways["a stalled body"] = func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		answer := httptest.NewRecorder()
		if store.ServeHTTP(answer, r); answer.Body.Len() > 0 && r.Method != http.MethodHead { // Where there is no body, the answer stalls.
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
			_ = http.NewResponseController(w).Flush()
		}
		s.stall(r, longestSilence(r))
	}
	ways[lateRequest] = func(_ http.ResponseWriter, r *http.Request, store http.Handler) {
		s.stall(r, longestSilence(r))
		time.Sleep(lateBy)
		store.ServeHTTP(httptest.NewRecorder(), r.WithContext(s.world.ctx))
	}
	return ways
}

// longestSilence is how long a request may be awaited. A sound store may join an upload's parts in silence, before its status or after it.
func longestSilence(r *http.Request) time.Duration {
	if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
		return 2*time.Minute + longestStall
	}
	if r.ContentLength >= 4<<20 { // The manual allows 16 s for what a socket takes at once, whose leaving the sender cannot see.
		return 16*time.Second + longestStall
	}
	return longestStall
}

// stall returns once the caller has hung up.
func (s *spoilingStore) stall(r *http.Request, longest time.Duration) {
	if sleep.For(r.Context(), longest) {
		s.world.failf("%s has made no progress for %v, and is still awaited", kindOf(r), longest)
	}
}

// useSpoilingStore comes before the cluster is founded. It changes the process, which is the scene's own.
func (w *world) useSpoilingStore(way string, seed int) *spoilingStore {
	s := &spoilingStore{
		world: w, host: w.network.addHost("store", 0), way: way, seed: seed, spoilt: map[[2]string]int{}, served: map[deed]int{},
		front: must.Get(s3front.New(s3front.Options{Dir: filepath.Join(w.dir, "objects"), Counted: func(string) bool { return false }})),
	}
	s.front.Enforce(s3front.Rules{ObjectLock: true})
	for _, setting := range s3front.Env {
		name, value, _ := strings.Cut(setting, "=")
		w.demand(os.Setenv(name, value), "setting credentials")
	}
	listener := must.Get((&process{network: w.network, host: s.host}).listen("tcp", ""))
	go func() { _ = http.Serve(listener, s) }()
	w.otherStore = func(p *process) blob.Store {
		minio.DefaultTransport = func(bool) (*http.Transport, error) {
			return &http.Transport{DisableCompression: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return p.dial(ctx, addr) }}, nil
		}
		return witnessed{must.Get(blob.Open(fmt.Sprintf("s3://drill?endpoint=http://%s&region=local", s.host.addr))), s}
	}
	return s
}

// begin starts a step. Nothing is spoilt in the one without a name.
func (s *spoilingStore) begin(step string) {
	s.world.say("step: %s", step)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.step = step
}

func (s *spoilingStore) spare(kinds map[string]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spared = kinds
}

func (s *spoilingStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body) // Only then does the server notice that a caller has hung up.
	if err != nil {
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	if kind := kindOf(r); s.spoils(kind) {
		s.world.say("%s meets %s", kind, s.way)
		s.ways()[s.way](w, r, http.HandlerFunc(s.pass))
	} else {
		s.pass(w, r)
	}
}

// spoils picks so that of the seeds 2 and 3, 4 and 5 and so on, one spoils a request's repeats and the other does not.
func (s *spoilingStore) spoils(kind string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	turn, times := [2]string{s.step, kind}, 1
	if lot := sha256.Sum256(fmt.Append(nil, turn, s.way, s.seed/2)); (int(lot[0])+s.seed)%2 == 0 {
		times = attempts
	}
	if s.seed == 0 && strings.Contains(s.way, "stalled") { // Repeated stalls take most of the time.
		times = 1
	}
	if s.step == "" || s.spared[kind] || s.spoilt[turn] == times {
		return false
	}
	s.spoilt[turn]++
	return true
}

func (s *spoilingStore) pass(w http.ResponseWriter, r *http.Request) {
	answer := httptest.NewRecorder()
	s.front.ServeHTTP(answer, r)
	s.mu.Lock()
	switch query := r.URL.Query(); {
	case answer.Code != http.StatusOK:
	case query.Has("list-type"):
		s.served[deed{"listing", query.Get("prefix")}]++
	case r.Method == http.MethodPut && !query.Has("uploadId"), r.Method == http.MethodPost && query.Has("uploadId"):
		s.served[deed{"write", strings.TrimPrefix(r.URL.Path, "/drill/")}]++
	}
	s.mu.Unlock()
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes())
}

// kindsSpoilt has the kinds of request that were spoilt in any step.
func (s *spoilingStore) kindsSpoilt() map[string]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	kinds := map[string]bool{}
	for turn := range s.spoilt {
		kinds[turn[1]] = true
	}
	return kinds
}

// takesInParts reports whether a blob is to go as a large archive does, since a story's are all small.
// That ends with the first life in which the joining of parts is spared, so that a whole write meets the fault too.
func (s *spoilingStore) takesInParts(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return variable.ReplaceAllString(key, "*") == "archives/*/*" && !s.spared["POST?uploadId archives/*/*"]
}

// await returns once a kind of request has been spoilt.
func (s *spoilingStore) await(kind string) {
	for !s.kindsSpoilt()[kind] {
		time.Sleep(time.Second)
	}
}

// variable matches a part of a key that is a number or is drawn by lot.
var variable = regexp.MustCompile(`[0-9a-f]{16,}|[A-Z2-7]{26}|\bf?[0-9]+\b`)

// kindOf is a request's method, its operation and the shape of its key.
func kindOf(r *http.Request) string {
	kind, query := r.Method, r.URL.Query()
	for _, operation := range []string{"list-type", "versions", "uploads", "uploadId"} {
		if query.Has(operation) {
			kind += "?" + operation
		}
	}
	return kind + " " + variable.ReplaceAllString(strings.TrimPrefix(r.URL.Path, "/drill/")+query.Get("prefix"), "*")
}

// A trace is a version of an object, or an unfinished upload.
type trace struct {
	Key       string
	VersionID string `xml:"VersionId"`
	UploadID  string `xml:"UploadId"`
}

func (s *spoilingStore) traces(prefix string) (all []trace) {
	for _, operation := range []string{"versions", "uploads"} {
		answer := httptest.NewRecorder()
		s.front.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/drill/?"+operation+"&prefix="+prefix, nil))
		var page struct{ Version, Upload []trace }
		s.world.demand(xml.Unmarshal(answer.Body.Bytes(), &page), "listing the bucket")
		all = slices.Concat(all, page.Version, page.Upload)
	}
	return all
}

// stored names the traces that have a word in their keys, but for what outlasts a deletion.
func (s *spoilingStore) stored(word string) (keys []string) {
	for _, t := range s.traces("") {
		if strings.Contains(t.Key, word) && !strings.HasPrefix(t.Key, "uploads/") && !strings.HasPrefix(t.Key, "archives/sent/") {
			keys = append(keys, t.Key)
		}
	}
	return keys
}
