package pdf

import (
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
)

func TestReadersThatWereKilledTogetherAreNoFaultOfAFile(t *testing.T) {
	places := processes()
	for range cap(places) {
		if p := <-places; p != nil {
			p.end()
		}
	}
	killed := must.Get(newProcess())
	killed.end()
	for range cap(places) {
		places <- &process{in: killed.in, out: killed.out, end: killed.end, idle: time.AfterFunc(time.Hour, func() {})}
	}
	if got := readWithin(fresh(t), 1<<20, nil); strings.TrimSpace(string(got.Text)) != "words" {
		t.Errorf("it gives %+v", got)
	}
}
