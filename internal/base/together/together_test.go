package together

import (
	"errors"
	"testing"
)

func TestTheErrorIsTheFirstStepsThatHasOneWhicheverEndsFirst(t *testing.T) {
	second, third := errors.New("second"), errors.New("third")
	thirdEnded := make(chan struct{})
	err := Do(
		func() error { <-thirdEnded; return nil },
		func() error { <-thirdEnded; return second },
		func() error { defer close(thirdEnded); return third },
	)
	if !errors.Is(err, second) {
		t.Fatalf("got %v", err)
	}
	if err := Do(); err != nil {
		t.Fatalf("no steps gave %v", err)
	}
}
