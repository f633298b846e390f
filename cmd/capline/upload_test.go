package main

import (
	"encoding/base64"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"capline/internal/proto/api"
)

// A meteredLink stands between a customer and a placer. It counts what the customer sends,
// and cuts any connection that sends once the allowance is spent.
type meteredLink struct {
	addr            string
	sent, allowance atomic.Int64
}

func newMeteredLink(t *testing.T, placer string) *meteredLink {
	link := new(meteredLink)
	link.addr = listenFor(t, placer, link)
	return link
}

// listenFor returns the address of a relay to a placer.
func listenFor(t *testing.T, placer string, watcher io.Writer) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(conn, placer, watcher)
		}
	}()
	return listener.Addr().String()
}

// relay shows a watcher all that a customer sends to a placer, and ends if the watcher refuses it.
func relay(customer net.Conn, addr string, watcher io.Writer) {
	defer func() { _ = customer.Close() }()
	placer, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer func() { _ = placer.Close() }()
	go func() { _, _ = io.Copy(customer, placer) }()
	_, _ = io.Copy(placer, io.TeeReader(customer, watcher))
}

func (l *meteredLink) Write(data []byte) (int, error) {
	if l.sent.Add(int64(len(data))) > l.allowance.Load() {
		return 0, net.ErrClosed
	}
	return len(data), nil
}

func TestAnInterruptedUploadCarriesOnAsTheSameJob(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	operator.addWorkers("owner", 4)
	token, err := api.ParseToken(operator.ok("invite", "probe"))
	must(t, err)
	link := newMeteredLink(t, token.Addrs[0])

	// At most 12 packs of 4 MiB are in flight, so at least 72 MiB is stored when the link is cut.
	const size = 160 << 20
	link.allowance.Store(size * 3 / 4)
	customer := operator.newCustomer("firm", "--addr", link.addr)
	texts := documents(160)
	for i := range texts {
		noise := make([]byte, size/len(texts)) // which is what is left after compression
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
		texts[i] += "\n" + base64.StdEncoding.EncodeToString(noise)
	}
	submit := []string{"submit", folderOf(t, texts), "--cap", "100%", "--group-size", "1", "--no-combine"}

	first := customer.start(submit...)
	eventually(t, func() (bool, any) { return link.sent.Load() > link.allowance.Load(), link.sent.Load() })
	first.kill()
	first.wait()
	begun, err := os.ReadDir(filepath.Join(customer.home, "jobs"))
	must(t, err)

	link.allowance.Store(1 << 40)
	if said := customer.ok("status", begun[0].Name()); !strings.Contains(said, "the same submit carries it on") {
		t.Errorf("the job does not say that its upload broke off:\n%s", said)
	}
	link.sent.Store(0)
	second := ask[struct {
		ID      string
		Resumed bool
	}](customer, append(submit, "--wait")...)
	if len(begun) != 1 || second.ID != begun[0].Name() || !second.Resumed || link.sent.Load() > size*2/3 {
		t.Fatalf("began %v; then got %+v, for %d more bytes of %d", begun, second, link.sent.Load(), size)
	}
	if jobs := ask[struct{ Jobs []jobStatus }](customer, "jobs").Jobs; len(jobs) != 1 {
		t.Errorf("there are %d jobs", len(jobs))
	}
	if got, want := customer.ok("results", second.ID), customer.ok("try", submit[1]); got != want {
		t.Errorf("the cluster gave\n%s\nand a local run\n%s", got, want)
	}
}

func TestAClusterThatDoesNotAnswerHasItsOwnExitCode(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	up := p.start("up")
	up.awaitOutput()
	link := newMeteredLink(t, "127.0.0.1:0")
	token := p.ok("invite", "--role", "customer", "firm", "--addr", link.addr)
	p.exits(5, "safe to repeat", "jobs", "--token", token, "--patience", "100ms")
	if code := up.interrupt(); code != 0 {
		t.Errorf("capline up ended with code %d", code)
	}
}

func TestUpNamesAMissingBucketAndFoundsNothing(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>NoSuchBucket</Code></Error>", http.StatusNotFound)
	}))
	defer store.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	p := newPerson(t)
	p.exits(2, `bucket "mistyped" does not exist`, "up", "--blobs", "s3://mistyped?endpoint="+store.URL)
	if left, err := os.ReadDir(p.home); len(left) > 0 || err != nil {
		t.Errorf("the profile holds %v (%v)", left, err)
	}
}
