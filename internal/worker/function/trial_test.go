package function

import (
	"errors"
	"flag"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/lab/knownbugs"
)

var hostIsQuiet = flag.Bool("quiet-host", false, "also run the tests that need a core to themselves")

func TestAModuleInGoIsComparedWithinATrialsPatience(t *testing.T) {
	if !*hostIsQuiet {
		t.Skip("needs -quiet-host, since a trial is bounded by the clock")
	}
	if trial, err := Try(t.Context(), load(t, functiontest.Example(t)), Sample{group("a", "b")}); err != nil || trial.Documents != 2 {
		t.Errorf("%+v, %v", trial, err)
	}
}

func TestATrialFailsIfTheEnginesDiffer(t *testing.T) {
	t.Parallel()
	if _, err := Try(t.Context(), load(t, functiontest.TwoFaced()), Sample{group("a")}); !errors.Is(err, ErrEnginesDiffer) {
		t.Error(err)
	}
}

func TestAModuleIsComparedEvenWithNoSample(t *testing.T) {
	t.Parallel()
	if _, err := Try(t.Context(), load(t, functiontest.TwoFaced()), nil); !errors.Is(err, ErrEnginesDiffer) {
		t.Error(err)
	}
}

// Two modules go deeper than the interpreter can, and then only one of them is compiled wrongly. Work that outlasts the
// trial's patience is the same, and to refuse what cannot be compared would bar every large model.
func TestLimitATrialCannotTellWhatTheInterpreterNeverReaches(t *testing.T) {
	t.Parallel()
	sound, twoFaced := functiontest.Tiny{Text: `{"abi": 1, "n": "x"}`}, functiontest.TwoFacedTiny()
	sound.Code, twoFaced.Code = recurseOnce, recurseOnce+twoFaced.Code
	right, soundErr := Try(t.Context(), load(t, sound.Assemble()), Sample{group("a")})
	wrong, err := Try(t.Context(), load(t, twoFaced.Assemble()), Sample{group("a")})
	knownbugs.Expect(t, "trial-cannot-outrun-the-interpreter", right == wrong && soundErr == nil && err == nil, "both pass, with no document compared")
}

const recurseOnce = "\x23\x00\x41\x01\x6a\x24\x00" + "\x23\x00\x41\x88\x27\x49\x04\x40\x10\x01\x0f\x0b" // 5,000 calls deep.

func TestATrialPassesWhatIsNoDifference(t *testing.T) {
	t.Parallel()
	hasty := probe(t)
	hasty.spec.Seconds = 1
	for name, c := range map[string]struct {
		program  Program
		sample   Sample
		compared int
	}{
		"the built-in":            {BuiltIn(1), Sample{group("a")}, 0},
		"the same faults in both": {probe(t, smallMemory), Sample{group("panic", "flood", "chance", "print \x01")}, 4},
		"a call with no end":      {hasty, Sample{group("spin")}, 0},
		"the interpreter's stack": {load(t, functiontest.Tiny{Text: `{"abi": 1}`, Code: recurseOnce}.Assemble()), Sample{group("a")}, 0},
	} {
		// On a busy host the interpreter needs more than a customer's patience to start Go's runtime.
		if trial, err := tryWithin(t.Context(), c.program, c.sample, 10*time.Minute); err != nil || trial != (Trial{Documents: c.compared}) {
			t.Errorf("%s: %+v, %v", name, trial, err)
		}
	}
}
