//go:build linux

package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"capline/internal/proto/layout"
)

var (
	bin       = cmp.Or(os.Getenv("CAPLINE"), "capline")
	t0        = time.Now()
	bg        = context.Background()
	dir       string
	base      int
	store     *S3
	record    *bufio.Writer
	recordMu  sync.Mutex
	serversMu sync.Mutex
	servers   []*server
)

type M = map[string]any

func now() int64 { return time.Since(t0).Microseconds() }

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func say(f string, a ...any) {
	fmt.Printf("%7.1f %s\n", time.Since(t0).Seconds(), fmt.Sprintf(f, a...))
}

func hash(b []byte) string { h := sha256.Sum256(b); return fmt.Sprintf("%x", h[:5]) }

func addr(n int) string { return fmt.Sprintf("127.0.0.1:%d", base+n) }

func storeURL(slot int) string {
	return fmt.Sprintf("s3://bkt/p?endpoint=http://%s&region=us-east-1", addr(80+slot))
}

// rec writes one event. t is when it was seen, and t0 when its call began.
func rec(kind string, began int64, e M) {
	recordMu.Lock()
	defer recordMu.Unlock()
	e["k"], e["t0"], e["t"] = kind, began, now()
	b, _ := json.Marshal(e)
	_, err := record.Write(append(b, '\n'))
	must(err)
}

func flush() {
	recordMu.Lock()
	defer recordMu.Unlock()
	must(record.Flush())
}

// bad records a broken promise that takes no checker to see.
func bad(promise, what string) { rec("bad", now(), M{"p": promise, "what": what}) }

func environment() []string {
	return []string{"AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=b", "CAPLINE_HOME=" + dir + "/home", "HOME=" + dir, "TMPDIR=" + dir + "/tmp", "GOMEMLIMIT=3GiB", "GOMAXPROCS=3"}
}

func cli(args ...string) (stdout, stderr string, code int) {
	ctx, cancel := context.WithTimeout(bg, 200*time.Second)
	defer cancel()
	c := exec.CommandContext(ctx, bin, args...)
	var o, e strings.Builder
	c.Env, c.Dir, c.Stdout, c.Stderr = environment(), dir, &o, &e
	_ = c.Run()
	return o.String(), strings.TrimSpace(e.String()), c.ProcessState.ExitCode()
}

// A server's slot is its ledger's number, or 15 and up for a placer. Ledgers are reached only through proxies.
type server struct {
	slot         int
	folder, zone string
	removed      atomic.Bool
	moved        atomic.Bool
	suspended    atomic.Bool
	told         atomic.Bool
	pid          atomic.Int64
	done         chan struct{}
}

func (s *server) ledger() bool { return s.slot < 15 }

func (s *server) name() string {
	if s.ledger() {
		return fmt.Sprintf("ledger-%d", s.slot)
	}
	return fmt.Sprintf("placer-%d", s.slot-14)
}

func some(ledgers bool) (list []*server) {
	serversMu.Lock()
	defer serversMu.Unlock()
	for _, s := range servers {
		if s.ledger() == ledgers && !s.removed.Load() {
			list = append(list, s)
		}
	}
	return
}

func everyServer() []*server {
	serversMu.Lock()
	defer serversMu.Unlock()
	return slices.Clone(servers)
}

func addServer(slot int, folder, zone string) *server {
	s := &server{slot: slot, folder: folder, zone: zone}
	serversMu.Lock()
	servers = append(servers, s)
	serversMu.Unlock()
	if s.ledger() {
		proxy(slot)
	}
	s.patch()
	return s
}

func (s *server) patch() {
	p := filepath.Join(s.folder, "config.json")
	b, err := os.ReadFile(p)
	must(err)
	var m M
	must(json.Unmarshal(b, &m))
	m["metrics"], m["blobs"] = addr(40+s.slot), storeURL(s.slot)
	if s.ledger() {
		m["listen"] = addr(20 + s.slot)
	} else {
		m["cache_mib"] = 64
	}
	b, _ = json.Marshal(m)
	must(os.WriteFile(p, b, 0o600))
}

func (s *server) start() {
	if s.pid.Load() != 0 {
		return
	}
	log, _ := os.OpenFile(filepath.Join(dir, s.name()+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	defer log.Close()
	fmt.Fprintf(log, "==== start at %.1f\n", time.Since(t0).Seconds())
	c := exec.Command(bin, s.name()[:6], "--config", s.folder)
	c.Env, c.Stdout, c.Stderr, c.SysProcAttr = environment(), log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if *bulk > 0 && s.ledger() {
		c.Env = append(c.Env, fmt.Sprintf("GOMEMLIMIT=%dMiB", bulkLedgerMiB))
	}
	started, done := make(chan error), make(chan struct{})
	s.told.Store(false)
	s.done = done
	go func() {
		runtime.LockOSThread()
		err := c.Start()
		if err == nil {
			s.pid.Store(int64(c.Process.Pid))
		}
		started <- err
		err = c.Wait()
		if left := s.removed.Load() && (err == nil || s.moved.Load() && saidItMoved(c.ProcessState, log.Name())); !left && !s.told.Load() {
			say("UNEXPECTED EXIT of %s: %v", s.name(), err)
			bad("no server exits unasked", fmt.Sprint(s.name(), " exited: ", err))
		}
		s.pid.Store(0)
		close(done)
	}()
	must(<-started)
}

// saidItMoved reports whether a ledger ended by itself, and has given that reason since it started.
func saidItMoved(ended *os.ProcessState, logPath string) bool {
	log, err := os.ReadFile(logPath)
	must(err)
	text := string(log)
	return ended.ExitCode() == 1 && strings.Contains(text[strings.LastIndex(text, "==== start"):], "number has moved to another host")
}

func (s *server) signal(sig syscall.Signal) {
	if pid := s.pid.Load(); pid != 0 {
		if sig == syscall.SIGKILL || sig == syscall.SIGTERM {
			s.told.Store(true)
			defer func() { <-s.done }()
		}
		_ = syscall.Kill(int(pid), sig)
	}
}

func (s *server) kill() { s.signal(syscall.SIGKILL) }

// freeze returns once every thread has stopped, so that a copy of the disk is of one moment.
func (s *server) freeze() {
	s.signal(syscall.SIGSTOP)
	for moving := true; moving; time.Sleep(10 * time.Millisecond) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", s.pid.Load()))
		moving = slices.ContainsFunc(threads, func(path string) bool {
			stat, err := os.ReadFile(path)
			return err == nil && !strings.Contains(string(stat), ") T ")
		})
	}
}

func (s *server) thaw() { s.signal(syscall.SIGCONT) }

func each(list []*server, do func(*server)) {
	for _, s := range list {
		do(s)
	}
}

// copyDir links a ledger's copies of blobs, which are large and never change. A disk that was never copied comes back empty.
func copyDir(from, to string) {
	os.RemoveAll(to)
	entries, _ := os.ReadDir(from)
	for _, entry := range entries {
		how := "-a"
		if entry.Name() == "copies" {
			how = "-al"
		}
		must(os.MkdirAll(to, 0o700))
		_ = exec.Command("cp", how, filepath.Join(from, entry.Name()), to).Run()
	}
}

func found(ledgers, placers int) (operatorToken string) {
	store = newS3(base+80, 20)
	var l, p []string
	for n := range ledgers {
		l = append(l, layout.Place(zoneOf(n), addr(1+n)))
	}
	for n := range placers {
		p = append(p, layout.Place(zoneOf(n), addr(61+n)))
	}
	if _, e, rc := cli("init", dir+"/c0", "--blobs", storeURL(0), "--ledgers", strings.Join(l, ","), "--placers", strings.Join(p, ",")); rc != 0 {
		panic(e)
	}
	for n := range ledgers {
		addServer(1+n, fmt.Sprintf("%s/c0/ledger-%d", dir, 1+n), zoneOf(n)).start()
	}
	for n := range placers {
		addServer(15+n, fmt.Sprintf("%s/c0/placer-%d", dir, 1+n), zoneOf(n)).start()
	}
	b, _ := os.ReadFile(dir + "/c0/operator.token")
	return strings.TrimSpace(string(b))
}

func config() string { return some(true)[0].folder }

// whole waits for a status with no problem. It lets two pass that are true:
// that a ledger is slow, as on a host that others keep busy, and that a placer which it has suspended is down.
func whole(within string) bool {
	patience, err := time.ParseDuration(within)
	must(err)
	var said string
	sound := await(patience, func() bool {
		o, e, rc := cli("cluster", "status", "--config", config(), "--wait", "3s")
		said = o + e
		expected := strings.Count(o, " is slow, and gives way")
		for _, s := range some(false) {
			if s.suspended.Load() {
				expected += strings.Count(o, "- placer "+addr(46+s.slot)+" is down")
			}
		}
		return rc == 0 || expected > 0 && expected == strings.Count(o, "\n- ")
	})
	if !sound {
		say("NOT WHOLE after %s: %s", within, said)
	}
	return sound
}
