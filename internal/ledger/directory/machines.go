package directory

import (
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// A machineTable has the enrolled machines, and records their owners' presence.
type machineTable struct {
	machineTableUses

	// machines are numbered from 1, by their place in this table.
	machines []Machine
	byKey    map[machineKey]ident.Machine
	// MachinesGiven is a number up to which a lost history may have given them.
	MachinesGiven uint32
	// AttendedMs is when presence was last recorded, and ExcusedMs how long before that its time had been excused without a break.
	AttendedMs uint64
	ExcusedMs  uint64
}

// MaxMachinesPerEnrollment keeps one invitation from using up the machine numbers.
const MaxMachinesPerEnrollment = 100_000

// A Machine is one enrolled key.
type Machine struct {
	Key        ident.Hash
	Enrollment ident.Enrollment
	Standing   Standing
	// Made is the version that enrolled it, and Changed the last that set its standing.
	Made, Changed uint64
}

type machineKey struct {
	enrollment ident.Enrollment
	key        ident.Hash
}

// Vacant reports whether a row of the machines' table stands for none. Its standing is Left.
func (m *Machine) Vacant() bool { return m.Enrollment == 0 }

// Machines returns every machine, the one numbered 1 first. Some may be Vacant. They are valid until the next change, and read-only.
func (s *machineTable) Machines() []Machine { return s.machines }

// Enroll gives a key its machine number, the same one each time.
type Enroll struct {
	Enrollment ident.Enrollment `json:"enrollment"`
	Key        ident.Hash       `json:"key"`
	Gaps       Gaps             `json:"gaps,omitempty"`
}

func (s *machineTable) enroll(c *Enroll) Outcome {
	if err := s.Admit(Owner, uint32(c.Enrollment)); err != nil {
		return Outcome{Err: err}
	}
	key := machineKey{c.Enrollment, c.Key}
	if id := s.byKey[key]; id != 0 {
		// This may be a replay, so it is no sign of presence.
		if standing := s.machines[id-1].Standing; standing.final() {
			return Outcome{Err: standing.bar("machine %d is %s, and its key cannot enroll again", id, standing)}
		}
		return Outcome{Machine: id}
	}
	owner := s.account(Owner, uint32(c.Enrollment))
	switch {
	case owner.Machines >= MaxMachinesPerEnrollment:
		return refuse(ErrInvalid, "this invitation has enrolled %d machines, which is the limit", owner.Machines)
	case s.machinesGiven(c.Gaps) >= uint32(ident.MaxMachine):
		return refuse(ErrInvalid, "the cluster has enrolled %d machines, which is the limit", len(s.machines))
	}
	if given := s.machinesGiven(c.Gaps); int(given) > len(s.machines) {
		s.MachinesGiven = given
	}
	id := s.addMachine(key)
	if s.Begun && owner.Joined == 0 {
		owner.Joined, s.Noting = s.Latest, s.Latest
		s.touchAccount(Owner, uint32(c.Enrollment))
	}
	s.attend(c.Enrollment, roster.Reachable, 0)
	return Outcome{Machine: id, New: true}
}

func (s *machineTable) addMachine(key machineKey) ident.Machine {
	for len(s.machines) < int(s.MachinesGiven) {
		s.machines = append(s.machines, Machine{Standing: Left})
	}
	s.machines = append(s.machines, Machine{Key: key.key, Enrollment: key.enrollment, Made: s.nextVersion()})
	id := ident.Machine(len(s.machines))
	s.byKey[key] = id
	s.account(Owner, uint32(key.enrollment)).Machines++
	return id
}

// Leave retires a machine at its own wish.
type Leave Enroll

func (s *machineTable) leave(c *Leave) Outcome {
	id := s.byKey[machineKey{c.Enrollment, c.Key}]
	if id == 0 {
		return refuse(ErrNotFound, "this machine is not enrolled")
	}
	if machine := &s.machines[id-1]; !machine.Standing.final() {
		s.Barring = s.nextPressingVersion()
		machine.Standing, machine.Changed = Left, s.Barring
		s.touch(&s.recent.machines, int(id)-1)
	}
	return Outcome{Machine: id, Version: s.machines[id-1].Changed}
}

// SetPresence records the enrollments whose presence has changed, as of Unix millisecond NowMs.
type SetPresence struct {
	NowMs     uint64             `json:"now_ms"`
	Absent    []ident.Enrollment `json:"absent,omitempty"`
	Seen      []ident.Enrollment `json:"seen,omitempty"`
	Reachable []ident.Enrollment `json:"reachable,omitempty"`
	// Attends, which earlier releases did not set, has the time itself recorded.
	// Excused tells that the time since the last such command is no part of any owner's absence.
	Attends bool `json:"attends,omitempty"`
	Excused bool `json:"excused,omitempty"`
}

// excuse moves on the time since when each owner has been away, by as much as has passed since presence was last recorded.
func (s *machineTable) excuse(nowMs uint64) {
	if s.AttendedMs > 0 {
		s.ExcusedMs += nowMs - min(nowMs, s.AttendedMs)
	}
	for i := range s.accounts[Owner] {
		if a := &s.accounts[Owner][i]; a.Presence == roster.Seen {
			a.SinceMs += nowMs - min(nowMs, max(a.SinceMs, s.AttendedMs))
		}
	}
}

// Attendance returns when presence was last recorded, and for how long its time had then been excused, in milliseconds.
func (s *machineTable) Attendance() (atMs, excusedMs uint64) { return s.AttendedMs, s.ExcusedMs }

func (s *machineTable) setPresence(c *SetPresence) Outcome {
	if c.Excused {
		s.excuse(c.NowMs)
	} else {
		s.ExcusedMs = 0
	}
	if c.Attends {
		s.AttendedMs = c.NowMs
	}
	for presence, enrollments := range [][]ident.Enrollment{roster.Absent: c.Absent, roster.Seen: c.Seen, roster.Reachable: c.Reachable} {
		for _, e := range enrollments {
			s.attend(e, roster.Presence(presence), c.NowMs)
		}
	}
	return Outcome{}
}

func (s *machineTable) attend(e ident.Enrollment, presence roster.Presence, nowMs uint64) {
	if owner := s.account(Owner, uint32(e)); owner != nil && owner.Presence != presence {
		s.Attending = s.nextVersion()
		if s.Begun && !s.Inheriting && owner.used() && min(owner.Presence, presence) == roster.Absent {
			owner.Joined, s.Noting = s.Attending, s.Attending
		}
		owner.Presence, owner.SinceMs, owner.Attended = presence, nowMs, s.Attending
		s.touchAccount(Owner, uint32(e))
	}
}

// renewAttendance makes this life's word on who is absent outrank that of every other branch.
func (s *machineTable) renewAttendance(version uint64) {
	for i := range s.accounts[Owner] {
		if a := &s.accounts[Owner][i]; a.used() {
			a.Joined = version
		}
	}
}
