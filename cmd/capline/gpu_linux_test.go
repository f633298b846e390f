package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"capline/internal/lab/gpusim/mockdriver"
	"capline/internal/worker/gpu"
)

var realGPU = flag.Bool("gpu", false, "have the tests that can use this machine's GPU, in place of the mock driver")

// A whimsicalGPU is the mock driver's, and does as a test tells it.
type whimsicalGPU struct {
	*mockdriver.Driver
	// It gives wrong numbers to each context from the one numbered spoiledFrom on, if that is set.
	contexts, spoiledFrom atomic.Int32
	// If hold is set, the next launch takes it, and waits for it to be closed.
	hold    atomic.Pointer[chan struct{}]
	missing atomic.Bool
}

// withGPU returns the person, whose commands now find a GPU. That is nil if it is a real one.
func (p person) withGPU() (person, *whimsicalGPU) {
	if *realGPU {
		return p, nil
	}
	g := new(whimsicalGPU)
	g.Driver = mockdriver.New(p.t, mockdriver.Options{Before: g.before, Downloaded: g.spoil})
	p.env = append(p.env, g.Env())
	return p, g
}

func (g *whimsicalGPU) before(function string) (status int) {
	const noDevice = 100
	switch {
	case g.missing.Load():
		return noDevice
	case function == "cuCtxCreate_v2":
		g.contexts.Add(1)
	case function == "cuLaunchKernel":
		if held := g.hold.Swap(nil); held != nil {
			<-*held
		}
	}
	return 0
}

func (g *whimsicalGPU) spoil(bytes []byte) {
	for i, from := 0, g.spoiledFrom.Load(); from > 0 && g.contexts.Load() >= from && i < len(bytes); i += 4 {
		bytes[i+2] ^= 1
	}
}

func (w worker) awaitGPU(holds func(gpu.Status) bool) {
	w.person.t.Helper()
	eventually(w.person.t, func() (bool, any) {
		lent := w.status().Lent
		return lent != nil && holds(*lent), lent
	})
}

func TestTryAndFinishGiveTheSameRowsOnAGPU(t *testing.T) {
	t.Parallel()
	p, device := newCluster(t).withGPU()
	mail := folderOf(t, documents(2))
	// Generating takes the simulator long, and the back end's own tests have it.
	function := []string{"--model", tinyModel("prompt"), "--params", fileOf(t, "params.json", fmt.Sprintf(`{"prompt": "Well?", "labels": ["A", "B"], "reason": %v}`, *realGPU))}
	try := append([]string{"try", mail}, function...)
	want := p.ok(try...)
	matches := func(args ...string) {
		t.Helper()
		got := p.exits(0, gpu.Untested, append(args, "--gpu")...)
		if strings.TrimSpace(got.stdout) != want || strings.Contains(got.stderr, "not needed") || strings.Contains(got.stderr, "did not take") {
			t.Errorf("%s on the GPU gave\n%.700s%s\nand the processor\n%.700s", args[0], got.stdout, got.stderr, want)
		}
	}
	matches(try...)
	p.exits(0, "The GPU was not needed", "try", mail, "--gpu")
	p.exits(2, "go with --gpu", "try", mail, "--gpu-share", "50%")
	p.exits(2, "with its sign", "try", mail, "--gpu", "--gpu-share", "0.5")
	p.exits(2, "at least 1.0 GiB", "try", mail, "--gpu", "--gpu-memory", "100MB")

	id := strings.TrimSpace(p.run(append([]string{"submit", mail, "--cap", "100%"}, function...)...).stdout)
	if device != nil {
		device.spoiledFrom.Store(device.contexts.Load() + 2) // The next is the self-test's.
		out := filepath.Join(t.TempDir(), "labels.csv")
		p.exits(1, "the GPU is faulty", "finish", id, mail, "--gpu", "-o", out)
		if _, err := os.Stat(out); err == nil {
			t.Error("it wrote rows")
		}
		device.spoiledFrom.Store(0)
	}
	matches("finish", id, mail) // Had the first kept rows, this would not need the GPU.
}

func TestAWorkerWithAGPUAgreesWithOneWithout(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	owner, device := newPerson(t).withGPU()
	lender := worker{person: owner, process: owner.start("worker", p.ok("invite", "lender"), "--cores", "2", "--normal-priority", "--gpu")}
	if lender.awaitOutput(); !strings.Contains(lender.awaitOutput(), gpu.Untested) {
		t.Error("the worker does not say how far its GPU is tested")
	}
	p.addWorkers("owner", 1)
	name, function := lender.status().Lent.Name, []string{"--cap", "100%", "--model", tinyModel("classify")}
	eventually(t, func() (bool, any) {
		list := p.ok("machines", "list")
		return strings.Contains(list, name), list
	})
	mail := folderOf(t, documents(3))
	eventually(t, func() (bool, any) { // A new leader knows of a GPU only from its machine's next heartbeat.
		plan := p.run(append([]string{"plan", mail}, function...)...).stdout
		return strings.Contains(strings.Join(strings.Fields(plan), " "), "GPUs 1 online"), plan
	})
	submit := func(mail string) string { return p.ok(append([]string{"submit", mail}, function...)...) }
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	if device != nil {
		device.hold.Store(&held)
	}
	id := submit(mail)
	if device != nil { // A pause frees the GPU in the middle of a launch, and the documents go on there afterwards.
		eventually(t, func() (bool, any) { return device.hold.Load() == nil, "no launch" })
		lender.ok("worker", "pause")
		lender.awaitGPU(func(s gpu.Status) bool { return !s.Working })
		release()
		eventually(t, func() (bool, any) {
			return device.Contexts.Load()+device.Allocated.Load() == 0, device.Allocated.Load()
		})
		if text := lender.ok("worker", "status"); !strings.Contains(text, name) || !strings.Contains(text, "free now") {
			t.Errorf("the status is\n%s", text)
		}
		lender.ok("worker", "resume")
	}
	p.ok("results", id, "--wait") // With two owners a result is accepted only if both give the same bytes.
	if s := lender.status().Lent; s.Batches == 0 || s.Declined != "" || s.Fault != "" {
		t.Errorf("the GPU's status is %+v", s)
	}
	if device == nil {
		return
	}

	// A GPU that goes wrong is left alone, and the job ends on processors.
	device.spoiledFrom.Store(1)
	id = submit(fileOf(t, "second.jsonl", `{"id": "second", "text": "The invoice is overdue."}`))
	lender.awaitGPU(func(s gpu.Status) bool {
		return strings.Contains(s.Fault, "differs from the processor's") && !s.Working
	})
	launched := device.Launched.Load()
	if p.ok("results", id, "--wait"); device.Launched.Load() != launched {
		t.Error("the GPU was used again")
	}
	if lender.interrupt(); !strings.Contains(lender.stderr.String(), "the GPU is not used again") {
		t.Error("its log does not tell")
	}
}

func TestWithoutAGPUTheFlagIsRefusedButAWorkerThatRemembersItGoesOn(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	owner, device := newPerson(t).withGPU()
	if device == nil {
		t.Skip("it takes the mock driver")
	}
	device.missing.Store(true)
	invitation := p.ok("invite", "lender")
	owner.exits(1, "finds no GPU", "worker", invitation, "--gpu")
	w := worker{person: owner, process: owner.start("worker", invitation, "--normal-priority")}
	w.awaitOutput()
	w.ok("worker", "set", "--gpu", "--gpu-memory", "2GiB")
	w.awaitGPU(func(s gpu.Status) bool { return strings.Contains(s.Fault, "finds no GPU") })
	w.interrupt()
	w.process = owner.start("worker")
	if w.awaitOutput(); !strings.Contains(w.awaitOutput(), "finds no GPU") {
		t.Error("it does not say why its GPU is not lent")
	}
	device.missing.Store(false)
	w.ok("worker", "set", "--gpu=false")
	eventually(t, func() (bool, any) { return w.status().Lent == nil, nil })
	w.ok("worker", "set", "--gpu")
	w.awaitGPU(func(s gpu.Status) bool { return s.Name == mockdriver.Name && s.Memory == 2<<30 })
}
