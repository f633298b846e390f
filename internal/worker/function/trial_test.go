package function

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"capline/internal/worker/function/functiontest"
)

const asTrial = "serve-trial"

var testTrial = Trial{Command: []string{os.Args[0], asTrial}, Memory: 384 << 20, Time: 3 * time.Minute}

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == asTrial {
		os.Exit(testTrial.Serve(os.Stdin))
	}
	os.Exit(m.Run())
}

func TestATrialStopsAModuleThatWouldExhaustTheCompiler(t *testing.T) {
	t.Parallel()
	// A data section that claims 2^24 segments, for which wazero makes room before it reads one.
	greedy := []byte(wasmHeader + "\x0b\x04\x80\x80\x80\x08")
	for name, test := range map[string]struct {
		wasm []byte
		want error
	}{
		"the example":  {functiontest.Example(t), nil},
		"greedy":       {greedy, ErrMemoryLimit},
		"not a module": {[]byte("#!/bin/sh"), ErrBadModule},
	} {
		loader := Loader{Vet: testTrial.Vet}
		if _, err := loader.Load(t.Context(), ModuleSpec(test.wasm), serving(test.wasm)); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestATrialThatNeverFinishesEndsByItself(t *testing.T) {
	endless, feed := io.Pipe()
	defer func() { _ = feed.Close() }()
	if code := (Trial{Memory: 1 << 50, Time: time.Millisecond}).Serve(endless); code != trialOverTime {
		t.Errorf("the exit code is %d", code)
	}
}
