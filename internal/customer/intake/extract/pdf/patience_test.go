package pdf

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"capline/internal/customer/intake/extract"
	"capline/internal/lab/natives"
)

func readWithin(content string, seconds int, cancelled <-chan struct{}) extract.Result {
	work := extract.AllowanceFor(len(content))
	work.Cancelled = cancelled
	return work.Run(func() extract.Result { return read([]byte(content), work, seconds) })
}

// fresh returns a file that this machine has no note of, and that no other run of the test has.
func fresh(t *testing.T) string {
	content := natives.PDF("words") + "%" + t.TempDir()
	t.Cleanup(func() { _ = os.Remove(patienceFor([]byte(content), 0).note) }) // There may be none.
	return content
}

func TestAFileNearItsLimitGetsTheSameRowEveryTime(t *testing.T) {
	if cacheFolder() == "" {
		t.Skip("this user has no cache")
	}
	const ample = 1 << 20
	late := fresh(t)
	for _, seconds := range []int{0, ample} {
		if got := readWithin(late, seconds, nil); got.Unreadable != TooLong {
			t.Errorf("with %d s, a file that was late gives %+v", seconds, got)
		}
	}
	slow := fresh(t)
	p := patienceFor([]byte(slow), 120)
	p.left -= 120 / nearShare
	p.remember(wasRead)
	if got := readWithin(slow, 0, nil); strings.TrimSpace(string(got.Text)) != "words" {
		t.Errorf("a file that was read slowly gives %+v", got)
	}
}

func TestAnInterruptIsNoFaultOfAFile(t *testing.T) {
	content, cancelled := fresh(t), make(chan struct{})
	close(cancelled)
	if got := readWithin(content, 0, cancelled); !errors.Is(got.Failure, context.Canceled) || patienceFor([]byte(content), 0).outcome != "" {
		t.Errorf("it gives %+v", got)
	}
}
