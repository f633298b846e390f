package policy_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

func TestAGroupWhoseDocumentsEachHaveTheTimeLimitIsAwaited(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.takes(5*50*time.Second, 5*50*time.Second)
	all := f.enroll(12, 1)
	f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
	asked := withMemory(terms(80, 32), 64)
	asked.Documents, asked.Combine, asked.Function.Format, asked.Function.Seconds = 5*80, false, spec.OneByOne, 60
	f.ends(f.submit(asked), 15*time.Minute)
	dealt := 0
	for _, m := range all {
		dealt += m.dealt
	}
	if dealt != 2*80 {
		t.Errorf("%d cards were dealt for 80 groups, though no machine was late", dealt)
	}
}

// oneFamily has three owners, and a job in which a group is taken to have one document, with a limit of a second. Its last has 1,500, and takes so long.
func oneFamily(t *testing.T, takes time.Duration) (*fleet, *kernel.Job) {
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.work = func(_ ident.Job, task ident.Task) time.Duration {
		return map[bool]time.Duration{true: takes, false: 300 * time.Millisecond}[task == ident.GroupTask(9)]
	}
	for _, m := range f.enroll(3, 1) {
		m.tells = func(t task) exchange.Progress {
			worked := t.work - (t.ends - f.now)
			return exchange.Progress{Done: uint16((exchange.AllDone - 1) * min(1, worked.Seconds()/t.work.Seconds())), WorkedMillis: exchange.Millis(worked)}
		}
	}
	asked := withMemory(terms(10, 10), 64)
	asked.Combine, asked.Function.Format, asked.Function.Seconds = false, spec.MatchedOneByOne, 1
	return f, f.submit(asked)
}

func TestAFamilyThatIsGettingOnDoesNotHoldItsJob(t *testing.T) {
	t.Parallel()
	for _, elects := range []bool{false, true} {
		f, j := oneFamily(t, 50*time.Minute)
		for minute := 0; !j.Ended(); minute++ {
			if f.runFor(time.Minute); f.status(j).State == job.Held || minute > 55 {
				t.Fatalf("with elections %t, after %d minutes: %s", elects, minute, f.status(j).Reason)
			} else if elects && minute%10 == 5 {
				f.failOver()
			}
		}
	}
}

func TestAFalseWordOfProgressGainsNoMoreThanOneOfWaiting(t *testing.T) {
	t.Parallel()
	// keptFor is how long a job waits for a machine that never reports, where no copy can be dealt.
	keptFor := func(word func(now time.Duration) exchange.Progress) time.Duration {
		f := newFleet(t, 1)
		f.step = 100 * time.Millisecond
		liar := f.enroll(2, 1)[0]
		liar.speed, liar.tells = 1e-7, func(task) exchange.Progress { return word(f.now) }
		asked := withMemory(terms(1, 1), 64)
		asked.Combine, asked.Documents, asked.Function.Format, asked.Function.Seconds = false, 5, spec.MatchedOneByOne, 1
		f.submit(asked)
		f.runFor(time.Minute)
		f.runUntil(3*time.Hour, func() bool {
			p, _ := f.p.Progress(f.k.View().Jobs()[0])
			return p.Awaited == 0
		})
		return f.now
	}
	advancing := func(now time.Duration) exchange.Progress {
		return exchange.Progress{Done: uint16(now / time.Second), WorkedMillis: exchange.Millis(now)}
	}
	waiting := keptFor(func(time.Duration) exchange.Progress { return exchange.Progress{} })
	if waiting < time.Hour || waiting > 70*time.Minute {
		t.Fatalf("a wait keeps a task for %v", waiting)
	}
	for name, c := range map[string]struct {
		word func(now time.Duration) exchange.Progress
		most time.Duration
	}{
		"progress": {advancing, waiting},
		"a wait, and then progress": {func(now time.Duration) (p exchange.Progress) {
			if now > 50*time.Minute {
				p = advancing(now)
			}
			return p
		}, waiting},
		"the same progress over and over": {func(now time.Duration) exchange.Progress { return advancing(now % time.Minute) }, 5 * time.Minute},
	} {
		if got := keptFor(c.word); got > c.most {
			t.Errorf("%s keeps it for %v, and a wait for %v", name, got, waiting)
		}
	}
}

func TestAFamilyThatTakesHoursDoesNotHoldItsJob(t *testing.T) {
	t.Parallel()
	f, j := oneFamily(t, 3*time.Hour)
	held := f.runUntil(4*time.Hour, func() bool { return j.Ended() || f.status(j).State == job.Held }) && !j.Ended()
	heldAt := f.now
	if !f.runUntil(4*time.Hour, j.Ended) {
		t.Fatal("its results did not end it:", f.status(j).Reason)
	}
	knownbugs.Expect(t, "family-of-hours-holds-its-job", held, fmt.Sprintf("it was held after %v, and finished after %v", heldAt, f.now))
}
