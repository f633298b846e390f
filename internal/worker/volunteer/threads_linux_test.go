package volunteer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"capline/internal/base/must"
	"capline/internal/worker/function"
)

func TestAWorkerFindsTheLimitsOnItsThreads(t *testing.T) {
	for _, c := range []struct {
		user, perUser, slice, older string
		want                        int
	}{
		{"1000", "unlimited", "max", "max", 0},
		{"1000", "63000", "30000", "max", 0},
		{"1000", "40", "max", "max", 34},
		{"0", "40", "max", "max", 0},
		{"1000", "4096", "100", "max", 75},
		{"1000", "4096", "40", "max", 20},
		{"1000", "4096", "max", "64", 64},
	} {
		root, files := t.TempDir(), fstest.MapFS{"proc/self": {Data: []byte("7"), Mode: os.ModeSymlink}}
		texts := map[string]string{
			"proc/7/cgroup":    "3:pids:/box\n0::/user.slice/worker\n",
			"proc/7/mountinfo": fmt.Sprintf("30 24 0:26 / %s/unified rw - cgroup2 cgroup2 rw\n31 24 0:27 /box %[1]s/older rw - cgroup cgroup rw,pids\n", root),
			"proc/7/limits":    fmt.Sprintf("Limit  Soft Limit  Hard Limit  Units\nMax processes  %s  unlimited  processes\n", c.perUser),

			"unified/user.slice/worker/pids.max": "max", "unified/user.slice/pids.max": c.slice, "unified/user.slice/pids.current": "30",
			"older/pids.max": c.older, "older/pids.current": "5",
		}
		for threads, user := range map[int]string{5: c.user, 6: c.user, 7: "99"} {
			texts[fmt.Sprintf("proc/%d/status", threads+2)] = "Uid:" + strings.Repeat("\t"+user, 4) + "\n"
			texts[fmt.Sprintf("proc/%d/stat", threads+2)] = fmt.Sprint(threads+2, " (a) S", strings.Repeat(" 0", 16), " ", threads, strings.Repeat(" 0", 32))
		}
		for name, text := range texts {
			files[name] = &fstest.MapFile{Data: []byte(text)}
		}
		must.Get(0, os.CopyFS(root, files))
		if limits, own := threadLimits(filepath.Join(root, "proc")); freeThreads(limits) != c.want || own != 5 {
			t.Errorf("%+v gives %+v, with %d of its own", c, limits, own)
		}
	}
}

func TestAWorkerAndItsSandboxesShareTheThreadsThatAreFree(t *testing.T) {
	for free := 1; free < ampleThreads; free++ {
		processors, forSandboxes := divideThreads(free, 64, 6)
		loader := &function.Loader{Threads: forSandboxes}
		if most := loader.MostProcesses(); free >= 40 && most < 3 || most > 0 && processors+spareThreads+forSandboxes > free {
			t.Fatalf("%d threads give the worker %d processors, and %d sandboxes", free, processors, most)
		} else if free < 25 && !strings.Contains(fmt.Sprint(loader.SandboxReady(t.Context())), "limit on threads") {
			t.Fatalf("with %d threads it does not say why it cannot run modules", free)
		}
	}
	if processors, forSandboxes := divideThreads(0, 64, 6); processors != 64 || forSandboxes != 0 {
		t.Error("with no limit it keeps to one")
	}
}
