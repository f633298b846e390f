// Package load measures how much of a machine's processor programs other than Capline use.
//
// That is the busy time of the cores on which this process may run, less the time of Capline's own processes. So it counts
// programs that this process cannot see, as from inside a container, and costs little however many others there are.
package load

import (
	"strings"
	"time"
)

// A Load is what other programs used between two readings.
type Load struct {
	// Cores counts those on which this process may run. Two hardware threads of one are one, since each slows the other.
	Cores int
	// Others is how many threads they kept busy.
	Others float64
}

// A system is what one operating system tells.
type system interface {
	// busy sums the time for which this process's cores have run any program.
	busy() (_ time.Duration, cores int, _ error)
	processes() ([]int, error)
	isCapline(pid int) bool
	// used is a process's processor time, and share the part of it that falls on this process's cores. It fails once the process has gone.
	used(pid int) (_ time.Duration, share float64, _ error)
}

// hasOurName goes by the name of a program's file, which holds for other releases and other users too.
func hasOurName(name string) bool { return strings.HasPrefix(strings.ToLower(name), "capline") }

// A Meter gives the Load since its last reading. It is not safe for concurrent use.
type Meter struct {
	system system
	readAt time.Time
	busy   time.Duration
	known  map[int]*process
}

type process struct {
	// looks counts the readings that have seen it.
	looks  int
	isOurs bool
	used   time.Duration
}

// looksToName allows for a process that was first seen before it had started its own program.
const looksToName = 2

// NewMeter takes a first reading.
func NewMeter() (*Meter, error) { return newMeter(thisSystem()) }

func newMeter(s system) (*Meter, error) {
	m := &Meter{system: s}
	_, err := m.Read()
	return m, err
}

// Read may be off by what Capline's processes use while it runs. The next reading is then off the other way.
func (m *Meter) Read() (Load, error) {
	pids, err := m.system.processes()
	if err != nil {
		return Load{}, err
	}
	busy, cores, err := m.system.busy()
	if err != nil {
		return Load{}, err
	}
	now, others, known := time.Now(), busy-m.busy, make(map[int]*process, len(pids))
	for _, pid := range pids {
		p := m.known[pid]
		if p == nil {
			p = new(process)
		}
		known[pid] = p
		others -= m.usedSince(pid, p)
	}
	load := Load{Cores: cores, Others: max(0, others.Seconds()/now.Sub(m.readAt).Seconds())}
	m.readAt, m.busy, m.known = now, busy, known
	return load, nil
}

// usedSince is what a process has used of these cores since the last reading, if it is Capline's.
func (m *Meter) usedSince(pid int, p *process) time.Duration {
	p.looks++
	if p.looks <= looksToName {
		p.isOurs = m.system.isCapline(pid)
	}
	if !p.isOurs {
		return 0
	}
	used, share, err := m.system.used(pid)
	if err != nil {
		return 0
	}
	before := p.used
	p.used = used
	return time.Duration(share * float64(max(0, used-before)))
}
