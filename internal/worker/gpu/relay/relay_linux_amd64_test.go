package relay

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func startLibc(t testing.TB, functions ...string) *Library {
	l, err := Start("libc.so.6", functions, 1<<12, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

func (l *Library) text(s string) uint64 {
	here, there := l.Room(len(s) + 1)
	copy(here, s+"\x00")
	return there
}

func TestAllElevenArgumentsArrive(t *testing.T) {
	l := startLibc(t, "snprintf")
	out, there := l.Room(64)
	l.Queue("snprintf", there, 64, l.text("%d %d %d %d %d %d %d %d"), 1, 2, 3, 4, 5, 6, 7, 8)
	if err := l.Flush(); !errors.Is(err, StatusError{"snprintf", 15}) || string(out[:15]) != "1 2 3 4 5 6 7 8" {
		t.Fatalf("got %q and %v", out, err)
	}
}

func TestCallsAfterAFailureAreDroppedAndTheNextFlushGoesOn(t *testing.T) {
	l := startLibc(t, "getentropy", "atoi")
	before, beforeAt := l.Room(32)
	after, afterAt := l.Room(32)
	l.Queue("getentropy", beforeAt, 32)
	l.Queue("atoi", l.text("-7"))
	l.Queue("getentropy", afterAt, 32)
	if err := l.Flush(); !errors.Is(err, StatusError{"atoi", -7}) || slices.Max(before) == 0 || slices.Max(after) != 0 {
		t.Fatalf("got %v, %x and %x", err, before, after)
	}
	for zero := l.text("0"); l.Fits(0); {
		l.Queue("atoi", zero)
	}
	if err := l.Flush(); err != nil {
		t.Fatal(err)
	}
}

// The worker tells its own processes from other programs by their names.
func TestTheChildHasCaplinesName(t *testing.T) {
	if name, err := os.ReadFile(fmt.Sprintf("/proc/%d/comm", startLibc(t, "abs").PID())); !strings.HasPrefix(string(name), "capline") {
		t.Errorf("it is %q: %v", name, err)
	}
}

func TestWhatIsMissingIsNamed(t *testing.T) {
	for missing, library := range map[string]string{"libnone.so.1": "libnone.so.1", "noSuchFunction": "libc.so.6"} {
		if _, err := Start(library, []string{"noSuchFunction"}, 0, nil); err == nil || !strings.Contains(err.Error(), missing) {
			t.Errorf("without %s: %v", missing, err)
		}
	}
}

func TestACrashOfTheLibraryIsAnError(t *testing.T) {
	l := startLibc(t, "atoi")
	l.Queue("atoi", 0)
	if err := l.Flush(); err == nil || errors.As(err, new(StatusError)) {
		t.Fatal(err)
	}
}

func TestCloseEndsACallThatHangs(t *testing.T) {
	l := startLibc(t, "pause")
	l.Queue("pause")
	go l.Close()
	if err := l.Flush(); err == nil {
		t.Fatal("the call returned")
	}
}

func BenchmarkFlush(b *testing.B) {
	for _, calls := range []int{1, 1000} {
		b.Run(fmt.Sprint(calls, "-calls"), func(b *testing.B) {
			l := startLibc(b, "abs")
			for b.Loop() {
				for range calls {
					l.Queue("abs", 0)
				}
				if err := l.Flush(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
