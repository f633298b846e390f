package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"capline/internal/lab/drill/link"
	"capline/internal/proto/job"
)

// A Cast is everyone and everything in a drill. Enrollments, machines and jobs are known by their places in it.
type Cast struct {
	*File
	Enrollments []Enrollment
	Machines    []Machine
	// Work lists the jobs, class by class.
	Work []Job
}

// An Enrollment is one invited owner.
type Enrollment struct {
	Name  string
	Class int
}

// A Machine is one simulated volunteer's computer.
type Machine struct {
	Index, Enrollment uint32
	Class             int
	Speed             float64
	Cores             int
	Link              link.Shape
	// Dice decides when it lies, fails or goes offline.
	Dice Dice
}

// A Job is one job of a class.
type Job struct {
	Name  string
	Class int
	Terms job.Terms
	Pace  Pace
}

// The seed's streams. Each has its own, so that a change to one part of a file leaves the other parts' draws alone.
const (
	streamFleet = iota + 1
	streamJobs
	streamEvents
	streamCorpus
	streamHardware
)

// Draw makes the file's draws.
func (f *File) Draw() (*Cast, error) {
	cast := &Cast{File: f}
	for class := range f.Fleet {
		if err := cast.drawOwners(class); err != nil {
			return nil, err
		}
	}
	slowest := math.Inf(1)
	for _, machine := range cast.Machines {
		slowest = min(slowest, machine.Speed)
	}
	for class := range f.Jobs {
		if err := cast.drawJobs(class, slowest); err != nil {
			return nil, err
		}
	}
	return cast, nil
}

func (f *File) dice(stream, n int) Dice { return Dice(f.Seed).Stream(uint64(stream)).Stream(uint64(n)) }

func (c *Cast) drawOwners(index int) error {
	class, dice, hardware := c.Fleet[index], c.dice(streamFleet, index), c.dice(streamHardware, index)
	for n := range class.Owners {
		count := class.Machines.Count(dice.Float())
		if len(c.Machines)+count > MaxMachines {
			return fmt.Errorf("the fleet has more than %d machines", MaxMachines)
		}
		for range count {
			c.Machines = append(c.Machines, Machine{
				Index: uint32(len(c.Machines)), Enrollment: uint32(len(c.Enrollments)), Class: index,
				Speed: class.Speed.At(dice.Float()), Dice: Dice(dice.Uint64()),
				Cores: class.Cores.Count(hardware.Float()), Link: class.drawLink(&hardware),
			})
		}
		c.Enrollments = append(c.Enrollments, Enrollment{fmt.Sprintf("%s-%d", class.Name, n), index})
	}
	return nil
}

func (o OwnerClass) drawLink(dice *Dice) link.Shape {
	rate := func(r *Range) float64 { return cmp.Or(r, &Range{}).At(dice.Float()) }
	return link.Shape{RTT: time.Duration(o.RTTMs.At(dice.Float()) * float64(time.Millisecond)), DownMbit: rate(o.DownMbit), UpMbit: rate(o.UpMbit)}
}

func (c *Cast) drawJobs(index int, slowest float64) error {
	class, dice := c.Jobs[index], c.dice(streamJobs, index)
	if len(c.Work)+class.Count > MaxJobs {
		return fmt.Errorf("the drill has more than %d jobs", MaxJobs)
	}
	for n := range class.Count {
		groups := uint32(class.Groups.Count(dice.Float()))
		capGroups, err := job.CapGroups(class.Cap, groups)
		if err != nil {
			return err
		}
		pace := Pace{WorkMs: class.WorkMs, SlowMs: class.SlowMs, SlowShare: class.SlowShare, MsPerKB: class.WorkMsPerKB, Dice: Dice(dice.Uint64())}
		pace.CombineMs, pace.Each = *cmp.Or(class.CombineMs, &class.WorkMs), class.Each
		pace.Contents = Contents{class.DocsPerGroup, class.DocBytes, Dice(dice.Uint64())}
		terms := job.Terms{Groups: groups, Cap: capGroups, MergeMargin: class.MergeMargin, Checks: class.Checks, Combine: class.Combine, Weight: class.Weight}
		terms.Function.Seconds = pace.timeLimit(groups, slowest)
		c.Work = append(c.Work, Job{fmt.Sprintf("%s-%d", class.Name, n), index, terms, pace})
	}
	return nil
}

// EventDice returns the generator for the choices of the nth event.
func (c *Cast) EventDice(n int) Dice { return c.dice(streamEvents, n) }

// MachinesHit returns the machines that the nth event pauses or drops.
func (c *Cast) MachinesHit(n int) []uint32 {
	event, dice := c.Events[n], c.EventDice(n)
	var pool []uint32
	for _, machine := range c.Machines {
		if event.Class == "" || c.Fleet[machine.Class].Name == event.Class {
			pool = append(pool, machine.Index)
		}
	}
	rand.New(&dice).Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	return pool[:int(math.Round(*event.Share*float64(len(pool))))]
}

// Named returns the enrollments that a merge or a suspension names.
func (c *Cast) Named(event Event) []uint32 {
	enrollments := make([]uint32, len(event.Owners))
	for i, name := range event.Owners {
		enrollments[i], _ = c.enrollmentNamed(name)
	}
	return enrollments
}
