package directory

import (
	"bytes"
	"testing"
	"time"
)

func TestOnlyHoursThatWereSeenCount(t *testing.T) {
	const start, hour, month = 1_800_000_000, 3600, 30 * 24 * 3600
	s := New()
	expect := func(when string, since int64, hours time.Duration) {
		t.Helper()
		if got := s.Calendar().Since(since); got != hours*time.Hour {
			t.Errorf("%s, %v have been seen, and not %d hours", when, got, hours)
		}
	}
	see := func(from, count int64) {
		for i := range count {
			s.Do(Command{Hour: &SeeHour{from + i*hour}})
		}
	}
	see(start, 3)
	see(start, 3)
	expect("after repeats", start, 2)
	expect("for what an earlier release dated", start-10*hour, 12)
	see(start+month, 1)
	expect("after a jump ahead", start, 3)
	see(start-month, 1)
	see(start+3*hour, 1)
	expect("for what was dated while the clocks were behind", start-month, 1)

	see(start+4*hour, 1000)
	var saved bytes.Buffer
	if err := s.Snapshot()(&saved); err != nil {
		t.Fatal(err)
	}
	if s = New(); s.Restore(&saved) != nil {
		t.Fatal("the snapshot does not open")
	}
	expect("after weeks", start, calendarHours)
	expect("for what is recent", start+1000*hour, 3)
}

func TestATicketIsNewHoweverFarTheClocksHadGoneBack(t *testing.T) {
	const start, hour, busy = 1_800_000_000, 3600, 180
	for back := int64(0); back < 2*calendarHours; back++ {
		s := New()
		for i := range int64(busy + 1) {
			s.Do(Command{Hour: &SeeHour{start + i*hour}})
		}
		ticket := start + (busy-back)*hour
		for _, h := range []int64{ticket, start + (busy+1)*hour} {
			if !s.Calendar().EndsWith(h) {
				s.Do(Command{Hour: &SeeHour{h}})
			}
		}
		if only, carriedOn := s.Calendar().Since(ticket), s.Calendar().Since(start, ticket); only != time.Hour || carriedOn != time.Hour {
			t.Errorf("an hour after a ticket that was dated %d hours back, a new upload is %v old, and one that was carried on %v", back, only, carriedOn)
		}
	}
}
