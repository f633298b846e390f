// Package hostile drives a kernel with a random policy that means harm, and machines that lie.
//
// It keeps its own record of what machines were given and sent, which shares no code with the kernel, and panics
// when that record shows a promise broken. Every run has a real manifest and seed, so it can be audited too.
package hostile

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/attest"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// Signer holds the keys of the cluster that every rig stands for, and Keys is their public half.
var (
	Signer = attest.NewSigner([32]byte{1})
	Keys   = must.Get(json.Marshal(Signer.Public()))
)

// A Rig is a shard, its directory, its policy and its machines.
type Rig struct {
	Rand   *rand.Rand
	Kernel *kernel.Kernel
	Runs   []*Run
	// Observe, if set, sees every entry before the kernel does.
	Observe func(entry []byte)

	// follower is a second replica, which nobody waits on and which now and then restarts from a snapshot.
	follower *kernel.Kernel
	// pending writes a snapshot that was captured when the entries of behind were yet to come.
	pending func(io.Writer) error
	behind  [][]byte

	version     uint64
	machines    []*machine
	enrollments ident.Enrollment
	record      record
	// sent has earlier entries, for the policy to send again.
	sent []sent
}

// A sent entry is its commands, and the turns among them.
type sent struct {
	commands kernel.Entry
	turns    []*kernel.Turn
}

// New returns a rig on an empty kernel.
func New(seed uint64) *Rig { return Adopt(seed, new(kernel.Kernel)) }

// Adopt returns a rig that goes on from whatever k holds. It takes k's word for what was given out until now.
func Adopt(seed uint64, k *kernel.Kernel) *Rig {
	r := &Rig{Rand: rand.New(rand.NewPCG(seed, 1)), Kernel: k, follower: new(kernel.Kernel), version: k.Version(), record: newRecord()}
	r.captureSnapshot()
	r.restartFollower()
	for id := 1; id < k.Machines(); id++ {
		m := &machine{id: ident.Machine(id)}
		m.seq, r.record.barredMachines[m.id] = k.Seq(m.id)
		r.record.spent[m.id] = m.seq
		enrollment, held := k.Holdings(m.id)
		m.enrollment, m.held = enrollment, append(m.held, held...)
		if enrollment == 0 {
			m.enrollment = 1
		}
		r.machines, r.enrollments = append(r.machines, m), max(r.enrollments, m.enrollment)
	}
	for e := range r.enrollments {
		r.learn(e + 1)
	}
	for _, j := range k.Jobs() {
		r.Runs = append(r.Runs, adoptRun(r, j))
	}
	return r
}

// learn takes the kernel's word for an enrollment that the rig meets for the first time.
func (r *Rig) learn(e ident.Enrollment) {
	r.record.barred[e] = r.Kernel.Barred(e)
	r.record.merge([]ident.Enrollment{e, r.Kernel.Owner(e)})
}

// Enroll adds so many owners, each with so many honest machines.
func (r *Rig) Enroll(owners, machines int) {
	for range owners {
		r.enrollments++
		r.learn(r.enrollments)
		if r.record.tagged != nil {
			r.tag(r.enrollments, len(r.Runs) > 0 || !r.oneIn(4))
		}
		for range machines {
			r.machines = append(r.machines, &machine{id: ident.Machine(len(r.machines) + 1), enrollment: r.enrollments})
		}
	}
}

// Terms returns a job's terms with the product's defaults.
func Terms(groups, capGroups uint32) job.Terms {
	return job.Terms{Groups: groups, Documents: uint64(groups), Cap: capGroups, Checks: 1, Combine: true, Weight: 1}
}

// A draft is a job that is about to open. Only a rerun has more than a manifest.
type draft struct {
	manifest pack.Manifest
	rerun    *job.Rerun
	before   *Run
	parts    [][]byte
	skipped  map[uint32]bool
}

// Open starts a job on an input of its own, of which nothing is stored yet.
func (r *Rig) Open(terms job.Terms) *Run { return r.open(r.draftUpload(terms)) }

func (r *Rig) draftUpload(terms job.Terms) draft {
	manifest := pack.Manifest{Terms: terms}
	for left := terms.Groups; left > 0; {
		groups := min(left, 1+r.Rand.Uint32N(min(terms.Groups, 10_000)))
		manifest.Packs, left = append(manifest.Packs, pack.Ref{Size: 4 << 20, Groups: groups}), left-groups
	}
	return draft{manifest: manifest}
}

// Rerun starts a job on the input of one that has ended, and leaves out some groups. It has yet to be given its charges.
func (r *Rig) Rerun(before *Run, terms job.Terms, skip func(group uint32) bool) *Run {
	return r.Complete(ident.Job{}, before, terms, skip)
}

// Complete is Rerun for a job that takes the results of those groups from an earlier one.
func (r *Rig) Complete(earlier ident.Job, before *Run, terms job.Terms, skip func(group uint32) bool) *Run {
	return r.open(draftRerun(earlier, before, terms, skip))
}

func draftRerun(earlier ident.Job, before *Run, terms job.Terms, skip func(group uint32) bool) draft {
	input, skipped := before.Job.Order().Input(), map[uint32]bool{}
	manifest := pack.Manifest{Terms: terms, Rerun: &pack.Source{Job: input}, Completes: earlier, Skipped: pack.NewGroupSet(terms.Groups)}
	parts, digest := before.Job.Charges(func(group uint32) bool {
		skipped[group] = skip(group)
		if skipped[group] {
			manifest.Skipped.Add(group)
		}
		return skipped[group]
	})
	return draft{manifest, &job.Rerun{Input: input, After: before.ID, Charges: digest}, before, parts, skipped}
}

func (r *Rig) newID() (id ident.Job) {
	binary.BigEndian.PutUint64(id[:], r.Rand.Uint64())
	return id
}

func (r *Rig) open(d draft) *Run {
	manifest := d.manifest
	if manifest.Slice.IsZero() {
		manifest.Job = r.newID()
	}
	data, hash, err := manifest.Encode()
	if err != nil {
		panic(err)
	}
	seed, proof := Signer.Seed(hash)
	r.follow(&feed.Update{Open: []job.Order{{ID: manifest.Job, Terms: manifest.Terms, Rerun: d.rerun, Slice: manifest.Slice, Manifest: hash, Seed: seed}}})
	run := newRun(r, r.Kernel.Job(manifest.Job), d.before)
	run.parts, run.skipped = d.parts, d.skipped
	run.Manifest, run.Proof, run.packs = data, proof, manifest.Layouts()
	r.Runs = append(r.Runs, run)
	return run
}

// Merge declares enrollments one owner.
func (r *Rig) Merge(enrollments ...ident.Enrollment) {
	r.record.merge(enrollments)
	update := &feed.Update{FirstMerge: r.Kernel.MergeCount(), Merges: []roster.Merge{enrollments}}
	if r.record.hasTag(enrollments[0]) {
		update.MergeTags.Set(enrollments, Tag)
	}
	for _, run := range r.Runs {
		run.noteMerge(enrollments[0])
	}
	r.follow(update)
}

func (r *Rig) follow(update *feed.Update) {
	update.From, update.To = r.version, r.version+1
	r.version++
	r.Apply(kernel.Entry(nil).Follow(update))
}

// Apply commits commands, which hold these turns, and checks what came of them.
func (r *Rig) Apply(commands kernel.Entry, turns ...*kernel.Turn) {
	entry := append(kernel.NewEntry(nil), commands...)
	if r.Observe != nil {
		r.Observe(entry)
	}
	outcome := r.Kernel.Apply(entry, true)
	scribbleOn(outcome.WithoutKeys())
	r.follower.Apply(entry, false)
	if r.pending != nil {
		r.behind = append(r.behind, bytes.Clone(entry))
	}
	r.sent = append(r.sent, sent{commands, turns})
	clear(entry) // the kernel may not keep it
	demand(len(outcome.Replies) == len(turns), "%d turns had %d replies", len(turns), len(outcome.Replies))
	for i, turn := range turns {
		r.checkReply(turn, &outcome.Replies[i])
	}
	for _, reply := range outcome.Replies {
		if int(reply.Machine) <= len(r.machines) {
			r.machines[reply.Machine-1].receive(&reply)
		}
		for _, closed := range reply.Closed {
			if closed.Accepted {
				r.numbered(closed.Job).checkAccepted(closed.Task)
			}
		}
	}
}

// Decide commits a policy's commands.
func (r *Rig) Decide(commands kernel.Commands) { r.Apply(kernel.Entry(nil).Decided(commands)) }

func (r *Rig) numbered(number uint32) *Run {
	for _, run := range r.Runs {
		if run.Job.Number() == number {
			return run
		}
	}
	return nil
}

func (r *Rig) captureSnapshot() { r.pending, r.behind = r.Kernel.Snapshot(), nil }

// restartFollower writes the pending snapshot, however much has changed since its capture, and goes on from it.
func (r *Rig) restartFollower() {
	var stored bytes.Buffer
	err := r.pending(&stored)
	if err == nil {
		err = r.follower.Restore(&stored)
	}
	demand(err == nil, "a snapshot does not load: %v", err)
	for _, entry := range r.behind {
		r.follower.Apply(entry, false)
	}
	r.pending, r.behind = nil, nil
}

// Check compares the kernel's books with the rig's record, and the two replicas with each other.
func (r *Rig) Check() {
	r.scribble()
	for _, run := range r.Runs {
		run.checkResults()
		run.checkAccounts()
		run.checkForbidden()
	}
	var leader, follower bytes.Buffer
	demand(r.Kernel.Snapshot()(&leader) == nil && r.follower.Snapshot()(&follower) == nil, "a snapshot cannot be written")
	demand(bytes.Equal(leader.Bytes(), follower.Bytes()), "two replicas differ")
}

func demand(ok bool, format string, args ...any) {
	if !ok {
		panic(fmt.Sprintf(format, args...))
	}
}
