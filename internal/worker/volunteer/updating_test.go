package volunteer

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/release"
	"capline/internal/worker/update"
)

func TestAWorkerAsksForAReleaseEachHourAndSoonerOnceItIsOutdated(t *testing.T) {
	var s updateSchedule
	now := time.Now()
	asksIn := func(span, every time.Duration, outdated bool) (asks int) {
		for end := now.Add(span); now.Before(end); now = now.Add(time.Second) {
			if s.isDue(now, every, outdated) {
				asks++
			}
		}
		return asks
	}
	for _, c := range []struct {
		span, every time.Duration
		outdated    bool
		least, most int
	}{
		{2 * time.Hour, 0, true, 0, 0},
		{10 * time.Hour, time.Hour, false, 9, 20},
		{12 * time.Second, time.Hour, true, 1, 2},
		{10 * time.Hour, time.Hour, true, 15, 30},
		{time.Minute, 10 * time.Second, false, 5, 12},
	} {
		if asks := asksIn(c.span, c.every, c.outdated); asks < c.least || asks > c.most {
			t.Errorf("%+v has %d asks", c, asks)
		}
	}
}

func TestAProgramThatDidNotWorkIsTriedEverLessOftenUnlessSomethingHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last LastUpdate
		broken := release.Note{Version: "v2", Date: 2}
		for _, wait := range []time.Duration{time.Hour, 2 * time.Hour, 4 * time.Hour} {
			last.note(broken, false, update.ErrBroken)
			time.Sleep(wait - time.Second)
			if !last.putsOff(broken, false) || last.putsOff(release.Note{Version: "v3", Date: 3}, false) || last.putsOff(broken, true) {
				t.Errorf("just before %v have passed: %+v", wait, last)
			}
			if time.Sleep(time.Second); last.putsOff(broken, false) {
				t.Errorf("it still waits after %v", wait)
			}
		}
	})
}
