package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// An operator is what the cluster's operator keeps track of.
type operator struct {
	enrolled  []ident.Enrollment
	colluders []ident.Enrollment
	invited   int
	// recruiting and suspending allow one of each at a time.
	recruiting, suspending bool
	// decrees counts the merges and changes of standing that are under way, and lastDecree is when one last ended.
	decrees    int
	lastDecree moment
}

// quietSince reports whether no merge or change of standing has been under way since a moment.
func (o *operator) quietSince(m moment) bool { return o.decrees == 0 && o.lastDecree < m }

// operate starts the operator's doings, each at a pace of this run's own.
func (w *world) operate() {
	inStorm := func(f func()) func() {
		return func() {
			if !w.calm && len(w.operator.enrolled) > 0 {
				f()
			}
		}
	}
	w.Every(w.between(time.Second, 8*time.Second), inStorm(w.mergeOwners))
	w.Every(w.between(2*time.Second, 16*time.Second), inStorm(w.bar))
	w.Every(2*time.Second, w.notePresence)
}

// command commits commands at the directory.
func (w *world) command(then func([]directory.Outcome), commands ...directory.Command) {
	w.call(func(reply answer) {
		w.directory.reach(w, func(c *control) {
			c.commit(func(outcomes []directory.Outcome) { reply(func() { then(outcomes) }) }, commands...)
		})
	})
}

// decree looks at the directory, makes a command as of that version, and repeats it until it is refused or every
// shard has it. inForce runs at the instant at which a ledger says so, and then when the operator hears of either end.
func (w *world) decree(build func(seen uint64) directory.Command, inForce func(), then func()) {
	w.operator.decrees++
	ended := func() {
		w.operator.decrees, w.operator.lastDecree = w.operator.decrees-1, w.witness.now()
		then()
	}
	w.call(func(reply answer) {
		w.directory.reach(w, func(c *control) {
			c.commit(func([]directory.Outcome) {
				command := build(c.state.Version())
				reply(func() { w.enforce(command, inForce, ended) })
			})
		})
	})
}

func (w *world) enforce(command directory.Command, inForce func(), then func()) {
	w.call(func(reply answer) {
		w.directory.reach(w, func(c *control) {
			c.commit(func(outcomes []directory.Outcome) {
				if outcomes[0].Err != nil {
					reply(then)
					return
				}
				c.await(func() bool { return c.state.Acknowledged(outcomes[0].Version) }, func(acknowledged bool) {
					if acknowledged {
						inForce()
						reply(then)
					}
				})
			}, command)
		})
	})
}

// recruit invites owners, and enrolls their machines.
func (w *world) recruit(owners int) {
	o := &w.operator
	o.recruiting = true
	invite := directory.Invite{Role: directory.Owner}
	for range owners {
		o.invited++
		invite.Invitees = append(invite.Invitees, directory.Invitee{Name: fmt.Sprint("owner ", o.invited), Hash: w.hash()})
	}
	w.command(func(outcomes []directory.Outcome) {
		check(outcomes[0].Err)
		var enrolls []directory.Command
		for _, id := range outcomes[0].IDs {
			for range pick(w, []int{1, 1, 1, 1, 2, 2, 4}) {
				enrolls = append(enrolls, directory.Command{Enroll: &directory.Enroll{Enrollment: ident.Enrollment(id), Key: w.hash()}})
			}
		}
		w.command(func(enrolled []directory.Outcome) {
			o.recruiting = false
			w.startMachines(enrolls, enrolled)
		}, enrolls...)
	}, directory.Command{Invite: &invite})
}

func (w *world) startMachines(enrolls []directory.Command, outcomes []directory.Outcome) {
	o := &w.operator
	unruly, colluding := w.Rand.Float64()/4, pick(w, []float64{0, 0, 0.25})
	for i, outcome := range outcomes {
		check(outcome.Err)
		e, vice := enrolls[i].Enroll.Enrollment, honest
		if !slices.Contains(o.enrolled, e) {
			o.enrolled = append(o.enrolled, e)
			if w.chance(colluding) {
				o.colluders = append(o.colluders, e)
			}
		}
		if slices.Contains(o.colluders, e) {
			vice = colludes
		} else if w.chance(unruly) {
			vice = pick(w, vices)
		}
		w.addMachine(outcome.Machine, e, vice)
	}
}

var vices = []vice{lies, fails, disowns, hoards, forges}

// names works because invitations are made one call after another, so that enrollments are numbered as they were named.
func names(enrollments ...ident.Enrollment) (list []string) {
	for _, e := range enrollments {
		list = append(list, fmt.Sprint("owner ", e))
	}
	return list
}

// mergeOwners mostly picks those whose merge matters: accomplices, or the largest readers of a job.
func (w *world) mergeOwners() {
	candidates := slices.Clone(w.operator.enrolled)
	if w.calm || len(candidates) < 2 {
		return
	}
	if len(w.operator.colluders) >= 2 && w.chance(0.5) {
		candidates = slices.Clone(w.operator.colluders)
	}
	w.Rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	running := slices.DeleteFunc(slices.Clone(w.customers), func(c *customer) bool { return c.ended || !c.submitted })
	if len(running) > 0 && w.chance(0.6) {
		grants := map[ident.Enrollment]int{}
		for _, r := range pick(w, running).record.releases {
			grants[r.enrollment]++
		}
		slices.SortStableFunc(candidates, func(a, b ident.Enrollment) int { return cmp.Compare(grants[b], grants[a]) })
	}
	merge := candidates[:min(len(candidates), pick(w, []int{2, 2, 3, 5}))]
	w.note("merge", "enrollments", merge)
	w.decree(func(seen uint64) directory.Command {
		return directory.Command{Merge: &directory.Merge{Seen: seen, Names: names(merge...)}}
	}, func() { w.witness.merged(merge) }, func() {})
}

// bar revokes a machine or an owner, or suspends an owner for a while.
func (w *world) bar() {
	m := pick(w, w.machines)
	order := directory.SetStanding{By: theOperator, Role: directory.Owner, Standing: directory.Revoked}
	b := &ban{}
	if w.chance(0.3) {
		order.Machines, b.machine = []ident.Machine{m.id}, m.id
	} else {
		order.Names, b.enrollments = names(m.enrollment), w.witness.ownerOf(m.enrollment, w.witness.now()).members
	}
	then := func() {}
	if b.machine == 0 && !w.operator.suspending && w.chance(0.5) {
		w.operator.suspending, order.Standing = true, directory.Suspended
		then = func() { w.After(w.upTo(4*time.Second), func() { w.reinstate(order, b) }) }
	}
	w.note("set a standing to "+order.Standing.String(), "names", order.Names, "machines", order.Machines)
	w.decree(setStanding(order), func() { w.witness.banned(b) }, then)
}

func (w *world) reinstate(order directory.SetStanding, b *ban) {
	if w.closing {
		return
	}
	b.lifted, order.Standing = true, directory.Active
	w.note("reinstate", "names", order.Names)
	w.decree(setStanding(order), func() {}, func() { w.operator.suspending = false })
}

func setStanding(order directory.SetStanding) func(uint64) directory.Command {
	return func(seen uint64) directory.Command {
		stamped := order
		stamped.Seen = seen
		return directory.Command{Standing: &stamped}
	}
}

// away reports whether all of an enrollment's machines are paused, gone or revoked.
func (w *world) away(e ident.Enrollment) bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.enrollment == e && !m.gone && (w.calm || w.Now() >= m.awayUntil) && !w.witness.revoked(m.id)
	})
}

// notePresence stands in for heartbeats.
func (w *world) notePresence() {
	w.directory.reach(w, func(c *control) {
		var presence directory.SetPresence
		for _, e := range w.operator.enrolled {
			if !w.away(e) {
				presence.Reachable = append(presence.Reachable, e)
			} else {
				presence.Seen = append(presence.Seen, e)
			}
		}
		c.commit(func([]directory.Outcome) {}, directory.Command{Presence: &presence})
	})
}
