package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

func founded(t *testing.T) directoryMachine {
	l, err := layout.New([]string{"a:1", "b:1", "c:1"}, 3)
	must(t, err)
	return directoryMachine{migrate.Directory{State: directory.Found(l, ident.Hash{200}, ident.Hash{201})}}
}

// directoryLog draws from few names and numbers, so that commands collide and many are refused.
func directoryLog(t *testing.T, seed uint64) (entries [][]byte) {
	r, d := rand.New(rand.NewPCG(seed, 0)), founded(t)
	for i := range 500 {
		entry := directory.Encode()
		for range r.IntN(3) {
			entry = accountCommand(r, d, 2+i/30).Append(entry)
		}
		entry = jobCommand(r, d, 2+i/12).Append(entry)
		d.Apply(entry, false)
		entries = append(entries, entry)
	}
	return append(entries, atTheLimits())
}

// atTheLimits fills every shard to the last group, and tries the longest name and one longer.
func atTheLimits() []byte {
	entry := directory.Encode()
	for i := range 48 {
		terms := job.Terms{Groups: directory.MaxShardGroups >> (1 + i/8), Cap: 1, Checks: 1, Weight: 1}
		entry = directory.Command{Bind: &directory.Bind{Customer: 1, Order: job.Order{ID: ident.Job{byte(100 + i)}, Terms: terms}}}.Append(entry)
	}
	for extra := range 2 {
		invitee := directory.Invitee{Name: strings.Repeat("n", directory.MaxName+extra), Hash: ident.Hash{202, byte(extra)}}
		entry = directory.Command{Invite: &directory.Invite{Invitees: []directory.Invitee{invitee}}}.Append(entry)
	}
	return entry
}

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

func accountCommand(r *rand.Rand, d directoryMachine, accounts int) directory.Command {
	n, seen := 1+r.IntN(accounts), d.Version()-min(d.Version(), pick[uint64](r, 0, 0, 1, 30))
	name, other := fmt.Sprint("n", n), fmt.Sprint("n", 1+r.IntN(accounts))
	role := pick(r, directory.Owner, directory.Owner, directory.Owner, directory.Owner, directory.Customer, directory.Operator, 3)
	machine := directory.Enroll{Enrollment: ident.Enrollment(n), Key: ident.Hash{byte(r.IntN(4))}}
	standing := directory.SetStanding{By: pick[uint32](r, 1, 1, 1, 2), Seen: seen, Role: role, Standing: pick[directory.Standing](r, 0, 0, 0, 0, 0, 1, 1, 1, 2, 3)}
	switch r.IntN(14) {
	case 0, 1, 2:
		invitees := []directory.Invitee{{Name: name, Hash: ident.Hash{byte(n), byte(role)}}}
		if r.IntN(4) == 0 {
			invitees = append(invitees, directory.Invitee{Name: pick(r, name, other, "", " n", "n\t1", "é"), Hash: ident.Hash{byte(r.IntN(accounts))}})
		}
		return directory.Command{Invite: &directory.Invite{Role: role, Invitees: invitees}}
	case 3, 4, 5:
		return directory.Command{Enroll: &machine}
	case 6:
		return directory.Command{Leave: (*directory.Leave)(&machine)}
	case 7, 8, 9:
		standing.Names = []string{name}
	case 10:
		standing.Machines = []ident.Machine{ident.Machine(r.IntN(2 * accounts))}
	case 11, 12:
		some := func() []ident.Enrollment { return []ident.Enrollment{ident.Enrollment(r.IntN(accounts))} }
		return directory.Command{Presence: &directory.SetPresence{NowMs: r.Uint64N(100), Absent: some(), Seen: some(), Reachable: some()}}
	case 13:
		return directory.Command{Merge: &directory.Merge{Seen: seen, Names: []string{name, pick(r, other, fmt.Sprint("n", n+1), fmt.Sprint("n", n+1))}}}
	}
	return directory.Command{Standing: &standing}
}

func jobCommand(r *rand.Rand, d directoryMachine, jobs int) directory.Command {
	id, customer := ident.Job{byte(jobs - r.IntN(min(jobs, 5)))}, pick[uint32](r, 1, 1, 1, 1, 2, 9)
	switch r.IntN(20) {
	case 0, 1, 2, 3, 4, 5:
		terms := job.Terms{
			Groups: pick[uint32](r, 0, 9, 50, 700, 700, job.MaxGroups, job.MaxGroups, job.MaxGroups+1), Cap: pick[uint32](r, 0, 1, 9, 9, 9, 10),
			Checks: pick[uint32](r, 0, 1, 1, 1, 1, job.MaxChecks, job.MaxChecks+1), MergeMargin: r.Uint32N(3), Weight: pick(r, 0, 0.001, 1, 1, 1, 1, 1000, 1001),
		}
		order := job.Order{ID: id, Terms: terms, Manifest: ident.Hash{byte(r.IntN(2))}, WrappedSecret: []byte("wrapped")}
		return directory.Command{Bind: &directory.Bind{Customer: customer, Name: "job", Order: order}}
	case 6:
		return directory.Command{Archive: &directory.Archive{Job: id, Key: pick(r, "a", "b"), Bytes: 7, Status: &job.Status{State: job.Finished}}}
	case 7:
		return directory.Command{Delete: &directory.Delete{Job: id, Purged: r.IntN(2) == 0}}
	case 8:
		return pick(r, directory.Command{Abandon: &directory.Abandon{Customer: customer, Job: id}}, directory.Command{})
	case 9:
		next := d.Layout()
		next.Version, next.Replicas = next.Version+r.Uint64N(2), pick(r, 3, 3, 5)
		return directory.Command{Layout: &next}
	}
	return directory.Command{Progress: &directory.Progress{Shard: ident.Shard(r.IntN(8)), Version: d.Version() + 1 - r.Uint64N(8)}}
}
