package faults

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestACutLinkIsSilentAndLosesNothing(t *testing.T) {
	network, server := NewNetwork(), must(net.Listen("tcp", "127.0.0.1:0"))
	defer network.Close()
	defer func() { _ = server.Close() }()
	connect := func(from string) (near, far net.Conn) {
		dialer := must(proxy.FromURL(must(url.Parse(must(network.Proxy(from)))), nil))
		return must(dialer.Dial("tcp", server.Addr().String())), must(server.Accept())
	}
	cutNear, cutFar := connect("cut")
	otherNear, otherFar := connect("other")
	link := network.link("cut", server.Addr().String())
	link.Hold()
	for _, near := range []net.Conn{cutNear, otherNear} {
		must(near.Write([]byte("hello")))
		check(near.Close())
	}
	if got := must(io.ReadAll(otherFar)); string(got) != "hello" {
		t.Errorf("a link that was not cut gave %q", got)
	}
	check(cutFar.SetReadDeadline(time.Now().Add(100 * time.Millisecond)))
	if n, err := cutFar.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut link gave %d bytes and %v", n, err)
	}
	link.Release()
	check(cutFar.SetReadDeadline(time.Time{}))
	if got := must(io.ReadAll(cutFar)); string(got) != "hello" {
		t.Errorf("a healed link gave %q", got)
	}
}

func TestARollbackUndoesAppendsDeletionsAndNewFiles(t *testing.T) {
	a := album{source: t.TempDir(), dir: t.TempDir()}
	path := func(name string) string { return filepath.Join(a.source, "group", name) }
	check(os.Mkdir(path(""), 0o700))
	check(os.WriteFile(path("pruned"), []byte("kept"), 0o600))
	log := must(os.Create(path("log")))
	for _, entry := range []string{"one ", "two ", "three"} {
		must(log.WriteString(entry))
		check(a.take(time.Hour))
	}
	check(errors.Join(log.Close(), os.Remove(path("pruned")), os.WriteFile(path("new"), nil, 0o600)))
	for i := range a.copies {
		a.copies[i].at = time.Unix(int64(10*i), 0)
	}

	for before, want := range map[int64]string{15: "one two ", 25: "one two three", -5: "one "} {
		must(a.restore(time.Unix(before, 0)))
		if got := string(must(os.ReadFile(path("log")))); got != want {
			t.Errorf("before %d the log has %q, want %q", before, got, want)
		}
		if _, err := os.Stat(path("new")); err == nil || string(must(os.ReadFile(path("pruned")))) != "kept" {
			t.Errorf("before %d the folder has the wrong files", before)
		}
	}
}

func TestARollbackUndoesWritesIntoAFilesZeroedTail(t *testing.T) {
	a := album{source: t.TempDir(), dir: t.TempDir()}
	path, before := filepath.Join(a.source, "log"), append(bytes.Repeat([]byte("entry"), tailBytes), make([]byte, 512<<10)...)
	if err := errors.Join(os.WriteFile(path, before, 0o600), a.take(time.Hour)); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, bytes.ReplaceAll(before, []byte{0}, []byte{1}), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := a.restore(time.Now()); err != nil {
		t.Fatal(err)
	}
	if after, err := os.ReadFile(path); err != nil || !bytes.Equal(after, before) {
		t.Errorf("the file is not as it was (%v)", err)
	}
}

func TestACopyOfALogThatIsBeingFilledHasNoHole(t *testing.T) {
	entry := bytes.Repeat([]byte{1}, 4096)
	for range 30 {
		a := album{source: t.TempDir(), dir: t.TempDir()}
		path := filepath.Join(a.source, "log")
		log, err := os.Create(path)
		if err != nil || log.Truncate(tailBytes) != nil {
			t.Fatal("cannot make the log", err)
		}
		taken := make(chan error, 1)
		go func() { taken <- a.take(time.Hour) }()
		for end := 0; end < tailBytes && len(taken) == 0 && err == nil; end += len(entry) {
			_, err = log.Write(entry)
		}
		if err := errors.Join(err, <-taken, log.Close()); err != nil {
			t.Fatal(err)
		}
		if _, err := a.restore(time.Now()); err != nil {
			t.Fatal(err)
		}
		copied, err := os.ReadFile(path)
		if hole := bytes.IndexByte(bytes.TrimRight(copied, "\x00"), 0); err != nil || hole >= 0 {
			t.Fatalf("the copy has a hole at %d (%v)", hole, err)
		}
	}
}
