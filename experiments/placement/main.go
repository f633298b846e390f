// Command placement runs one reference job on the shard of release 84cb0bb and the reference fleet, in simulated time.
// With no network or CPU in the way, it shows what a placement policy alone does to the finish time.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
)

const groups, capGroups = 600_000, 3000

type class struct {
	owners          int
	machines, speed [2]float64
}

var fleet = []class{
	{19500, [2]float64{1, 1}, [2]float64{0.5, 2}},
	{2300, [2]float64{2, 6}, [2]float64{0.5, 2}},
	{185, [2]float64{15, 80}, [2]float64{0.7, 2}},
	{15, [2]float64{200, 600}, [2]float64{1, 3}},
}

func main() {
	for seed := range uint64(3) {
		for _, pause := range []bool{false, true} {
			run(seed, pause)
		}
	}
}

func logUniform(r *rand.Rand, bounds [2]float64) float64 {
	return bounds[0] * math.Pow(bounds[1]/bounds[0], r.Float64())
}

func run(seed uint64, pause bool) {
	f := shardtest.New(seed)
	f.Step = 20 * time.Millisecond
	var speeds []float64
	for _, c := range fleet {
		for range c.owners {
			sum := 0.0
			for _, m := range f.Enroll(1, int(math.Round(logUniform(f.Rand, c.machines)))) {
				m.Speed = logUniform(f.Rand, c.speed)
				sum += m.Speed
			}
			speeds = append(speeds, sum)
		}
	}
	work, mean := make([]time.Duration, groups), 0.0
	for i := range work {
		seconds := logUniform(f.Rand, [2]float64{2, 10})
		work[i], mean = time.Duration(seconds*float64(time.Second)), mean+seconds/groups
	}
	f.Work = func(task ident.Task) time.Duration { return work[task.Index()] }

	j := f.Submit(shardtest.Terms(groups, capGroups))
	f.RunFor(40 * time.Second)
	for _, m := range f.Machines {
		if pause && f.Rand.IntN(10) == 0 {
			m.AwayUntil = f.Now + 90*time.Second
		}
	}
	f.RunUntil(time.Hour, func() bool { return j.Status().Grants >= 2*groups })
	dealt := f.Now
	f.RunUntil(time.Hour, j.Ended)
	fmt.Printf("seed %d, pause %-5v: %s in %.1f s (1.2M grants at %.1f s), %.3f of the ideal, %.4f reads a group\n",
		seed, pause, j.State(), f.Now.Seconds(), dealt.Seconds(), f.Now.Seconds()/ideal(speeds, mean), float64(j.Status().Reads)/groups)
}

// ideal is the time in which owners of these speeds, never idle and up to the full cap, produce and check every group.
func ideal(speeds []float64, meanSeconds float64) float64 {
	for seconds := 1.0; ; seconds += 0.1 {
		tasks := 0.0
		for _, speed := range speeds {
			tasks += min(capGroups, speed*seconds/meanSeconds)
		}
		if tasks >= 2*groups {
			return seconds
		}
	}
}
