package client

import (
	"reflect"
	"testing"
)

func TestABareNumberIsNoCap(t *testing.T) {
	if reflect.TypeOf(0.5).ConvertibleTo(reflect.TypeOf(JobOptions{}.Cap)) {
		t.Error("Cap: 0.5 compiles")
	}
	for percent, want := range map[float64]uint32{0.5: 500, 0.29: 290, 29: 29_000, 57: 57_000, 100: 100_000} {
		if got := must(JobOptions{Cap: Percent(percent)}.Terms(100_000)).Cap; got != want {
			t.Errorf("%v%% of 100,000 groups is %d, want %d", percent, got, want)
		}
	}
}
