package agent

import (
	"slices"
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
)

func TestMachinesThatConnectTogetherBeatApartAndInTime(t *testing.T) {
	const machines, parts = 9000, 9
	var third [parts]int
	for range machines {
		l := link{quiet: wire.LeastQuiet} // Its placer has just started.
		at := l.nextBeatGap()
		l.quiet = wire.MostQuiet
		for range 2 {
			gap := l.nextBeatGap()
			if at += gap; gap <= 0 || gap > exchange.BeatEvery {
				t.Fatalf("a gap of %v", gap)
			}
		}
		third[at%exchange.BeatEvery*parts/exchange.BeatEvery]++
	}
	if slices.Max(third[:]) > machines/parts*5/4 {
		t.Errorf("over a period they beat as %v", third)
	}
}

func TestAtACrowdedPlacerAMachineWritesOnlyWhenItMust(t *testing.T) {
	for crowded, want := range map[bool]struct {
		due   moment
		ahead int
	}{false: {8 * time.Second, 8}, true: {12 * time.Second, 16}} {
		a := &Agent{log: silent, config: Config{Cores: 8, Memory: DefaultMemory}}
		a.assemble()
		a.link, a.pace.task = &link{crowded: crowded}, 4*time.Second
		l, answeredAt := a.lane(1), 3*time.Second
		first, second := &task{lane: l}, &task{lane: l}
		l.tasks = []*task{first, second}
		a.move(first, awaited)
		a.move(second, awaited)
		a.takeReply(l, &exchange.Reply{Held: 2}, true, answeredAt)
		a.settle(first, exchange.Report{}, answeredAt)
		ahead, _ := a.pace.ahead(a.config.Cores, crowded)
		if due := a.requestDue(need{}, answeredAt); due != want.due || ahead != want.ahead {
			t.Errorf("crowded %v: it writes at %v and holds %d ahead, want %+v", crowded, due, ahead, want)
		}
	}
}

func TestTheLargerACrowdTheLessOftenItKnocks(t *testing.T) {
	for quiet, want := range map[time.Duration]int{0: 12, wire.LeastQuiet: 12, wire.MostQuiet: 5} {
		tries := 0
		for at := moment(0); at < time.Minute; tries++ {
			at += new(Agent).returnWithin(quiet, tries) / 2
		}
		if tries != want {
			t.Errorf("after a quiet of %v a machine tries %d times in a minute, want %d", quiet, tries, want)
		}
	}
}

func TestAnUrgentResultWaitsOnlyForTasksThatAreNearlyDone(t *testing.T) {
	for _, c := range []struct{ task, roundTrip, want time.Duration }{
		{time.Millisecond, 100 * time.Millisecond, 50 * time.Millisecond},
		{time.Millisecond, time.Minute, batchTime / 2},
		{time.Second, 100 * time.Millisecond, 0},
		{0, 100 * time.Millisecond, 0},
	} {
		a := &Agent{log: silent, config: Config{Cores: 1, Memory: DefaultMemory}}
		a.assemble()
		a.link, a.pace.task, a.pace.roundTrip = &link{}, c.task, c.roundTrip
		l := a.lane(1)
		l.tasks = []*task{{lane: l, work: work{Prompt: true}}, {lane: l}}
		a.move(l.tasks[0], awaited)
		a.move(l.tasks[1], awaited)
		a.settle(l.tasks[0], exchange.Report{}, 0)
		if due := a.requestDue(need{}, 0); due != c.want {
			t.Errorf("%+v: it writes at %v", c, due)
		}
	}
}
