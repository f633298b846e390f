package main

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A localServer is one of those that `capline up` runs.
type localServer struct {
	Name, Addr, Metrics, Config, Log string
	PID                              int
}

func (p person) upServers() (*process, []localServer) {
	up := p.start("up", "--json")
	return up, decode[struct{ Servers []localServer }](p.t, up.awaitOutput()).Servers
}

// startUnread starts a command whose output goes to a full pipe, or to one with no reader. It must exit with 0 when the test ends.
func (p person) startUnread(stalled bool, args ...string) *exec.Cmd {
	reader, writer, err := os.Pipe()
	must(p.t, err)
	p.t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if stalled {
		must(p.t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
		_, _ = writer.Write(make([]byte, 4<<20))
	} else {
		must(p.t, reader.Close())
	}
	cmd := p.command(context.Background(), args...)
	cmd.Stdout, cmd.Stderr = writer, writer
	must(p.t, cmd.Start())
	p.t.Cleanup(func() {
		defer time.AfterFunc(giveUpAfter, func() { _ = cmd.Process.Kill() }).Stop()
		_ = cmd.Process.Signal(os.Interrupt) // Wait reports one that has ended.
		if err := cmd.Wait(); err != nil {
			p.t.Errorf("capline %s: %v", args[0], err)
		}
	})
	return cmd
}

func TestALogThatNobodyTakesCostsOnlyItsLines(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts two clusters twice")
	}
	t.Parallel()
	for name, stalled := range map[string]bool{"stalled": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPerson(t)
			up, servers := p.upServers()
			up.interrupt()
			var running []*exec.Cmd
			for _, s := range servers {
				role, _, _ := strings.Cut(s.Name, "-")
				running = append(running, p.startUnread(stalled, role, "--config", s.Config))
			}
			lost := "[1-9]"
			if stalled {
				lost = "0" // So few lines all fit in the queue.
			}
			for i, s := range servers {
				awaitMetric(t, s.Metrics, "capline_log_lines_lost_total "+lost)
				must(t, running[i].Process.Signal(syscall.SIGHUP))
			}
			for _, owner := range []string{"ann", "bob"} {
				newPerson(t).startUnread(stalled, "worker", p.ok("invite", owner), "--cores", "1", "--normal-priority")
			}
			p.ok("submit", folderOf(t, documents(10)), "--cap", "100%", "--no-combine", "--wait")
		})
		t.Run(name+" under up", func(t *testing.T) {
			t.Parallel()
			p := newPerson(t)
			p.startUnread(stalled, "up")
			p.wholeStatus()
		})
	}
}

func awaitMetric(t *testing.T, addr, pattern string) {
	eventually(t, func() (bool, any) {
		response, err := http.Get("http://" + addr + "/metrics")
		if err != nil {
			return false, err
		}
		defer func() { _ = response.Body.Close() }()
		text, err := io.ReadAll(response.Body)
		return regexp.MustCompile(pattern).Match(text), err
	})
}

func TestLedgersLogEachCallThatIsMadeWithAConfig(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	_, servers := p.upServers()
	logged := func(call string) (count int) {
		for _, s := range servers {
			text, err := os.ReadFile(s.Log)
			must(t, err)
			count += len(regexp.MustCompile(`a ledger's config.* call=/v1/\w+/`+call+` from=127`).FindAll(text, -1))
		}
		return count
	}
	for _, c := range []struct {
		call string
		args []string
	}{
		{"report", []string{"cluster", "status"}},
		{"layout", []string{"cluster", "add", servers[0].Addr, filepath.Join(t.TempDir(), "again")}},
		{"snapshot/0", []string{"backup", filepath.Join(t.TempDir(), "backup")}},
		{"reissue", []string{"operators", "reissue", "admin", "--addr", servers[len(servers)-1].Addr}},
	} {
		before := logged(c.call)
		if before > 0 && c.call != "report" {
			t.Errorf("the ledgers' own %s calls are logged", c.call)
		}
		done := p.run(append(c.args, "--config", servers[0].Config)...)
		eventually(t, func() (bool, any) { return logged(c.call) > before, done })
	}
	if own := logged("(question|copy)"); own > 0 {
		t.Errorf("%d of the ledgers' own calls about copies of blobs are logged", own)
	}
}
