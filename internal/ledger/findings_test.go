package ledger_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/ledger/archive"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// A matter is one upload's runs on a real cluster, beside a plain account of who should be found to have read what.
type matter struct {
	*rig
	blobs string
	// percent is the upload's cap.
	percent float64
	// owner has each enrollment's owner, as the list of its enrollments.
	owner  map[ident.Enrollment][]ident.Enrollment
	tagged map[ident.Enrollment]bool
	runs   []*matterRun
}

type matterRun struct {
	*client.Job
	gave      map[ident.Enrollment][]uint32
	forbidden map[ident.Enrollment]bool
	// tagged is as the run ended.
	tagged  map[ident.Enrollment]bool
	deleted bool
}

func newMatter(t *testing.T) *matter {
	if testing.Short() {
		t.Skip("it runs jobs on a cluster")
	}
	r, blobs := newRigWithFolder(t)
	return &matter{rig: r, blobs: blobs, percent: 100, owner: map[ident.Enrollment][]ident.Enrollment{}, tagged: map[ident.Enrollment]bool{}}
}

func nameOf(e ident.Enrollment) string { return fmt.Sprint("owner-", e) }

func setOf[T ~uint32](lists ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (m *matter) enroll(withMachine bool) ident.Enrollment {
	e := ident.Enrollment(len(m.owner) + 1)
	invitations := must.Get(m.operator.Invite(m.t.Context(), client.Owner, nameOf(e)))
	if m.owner[e] = []ident.Enrollment{e}; invitations[0].Enrollment != e {
		m.t.Fatalf("%s has the number %d", nameOf(e), invitations[0].Enrollment)
	}
	if withMachine {
		m.tag(e, true)
		m.startMachines(invitations)
	}
	return e
}

func (m *matter) tag(e ident.Enrollment, has bool) {
	request := client.TagsRequest{Names: []string{nameOf(e)}, Take: []string{"nda"}}
	if m.tagged[e] = has; has {
		request.Give, request.Take = request.Take, nil
	}
	must.Get(m.operator.SetTags(m.t.Context(), request))
}

// run takes what it gave from its draws, since a key may be on its way when the job ends. They must cover the keys that arrived.
func (m *matter) run(readers job.Readers) *matterRun {
	ctx, run := m.t.Context(), &matterRun{gave: map[ident.Enrollment][]uint32{}, forbidden: map[ident.Enrollment]bool{}}
	if len(m.runs) == 0 {
		run.Job = must.Get(client.NewJob(m.t.TempDir(), documents(30), client.JobOptions{Cap: client.Percent(m.percent), NoCombine: true, Readers: readers}))
		must.Get(m.customer.Submit(ctx, run.Job, documents(30), nil))
	} else {
		run.Job = must.Get(m.customer.Rerun(ctx, m.runs[0].Job, client.RerunOptions{Name: fmt.Sprint("run-", len(m.runs)), Readers: readers})).Job
	}
	m.await("an archive", func() bool {
		status := m.status(run.Job)
		if status.Hold == job.HoldOverrun && status.Stored == status.Terms.Groups {
			must.Get(m.customer.Resume(ctx, run.ID(), status.Notice))
		}
		return status.Archived
	})
	for _, record := range must.Get(m.customer.Transcript(ctx, run.ID())).Records {
		check(m.t, transcript.Read(record, func(event transcript.Event) error {
			if event.Kind == transcript.Draw {
				run.gave[event.Enrollment] = append(run.gave[event.Enrollment], event.Task.Index())
			}
			return nil
		}))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for e := range m.owner {
		for group := range m.read[reader{run.ID(), e}] {
			if !slices.Contains(run.gave[e], group) {
				m.t.Errorf("enrollment %d has the key of group %d, and no draw", e, group)
			}
		}
	}
	m.runs, run.tagged = append(m.runs, run), maps.Clone(m.tagged)
	return run
}

// readBy returns all that some enrollments have read, and the part of it that they should not have.
func (m *matter) readBy(enrollments []ident.Enrollment) (all, forbidden []uint32) {
	for _, run := range m.runs {
		for _, e := range enrollments {
			if all = setOf(all, run.gave[e]); run.forbidden[e] {
				forbidden = setOf(forbidden, run.gave[e])
			}
		}
	}
	return all, forbidden
}

func (m *matter) kept() []*matterRun {
	return slices.DeleteFunc(slices.Clone(m.runs), func(run *matterRun) bool { return run.deleted })
}

// merge holds the dry run to what the merge then does.
func (m *matter) merge(a, b ident.Enrollment) {
	effects := must.Get(m.operator.PreviewMerge(m.t.Context(), nameOf(a), nameOf(b))).Effects
	must.Get(m.operator.Merge(m.t.Context(), nameOf(a), nameOf(b)))
	members, joins := setOf(m.owner[a], m.owner[b]), !slices.Contains(m.owner[a], b)
	for _, run := range m.runs {
		terms := run.Terms().Readers
		found := joins && slices.ContainsFunc(members, func(e ident.Enrollment) bool {
			return terms.Exclude.Has(e) || terms.Require != "" && !m.tagged[e] && !run.tagged[e] || run.forbidden[e] && len(run.gave[e]) > 0
		})
		for _, e := range members {
			m.owner[e], run.forbidden[e] = members, run.forbidden[e] || found
		}
	}
	all, forbidden := m.readBy(members)
	if len(all) > 0 && len(effects) != len(m.kept()) {
		m.t.Errorf("the dry run has %d lines for %d runs", len(effects), len(m.kept()))
	}
	for _, effect := range effects {
		if int(effect.Exposure) != len(all) || effect.Forbidden != (len(forbidden) > 0) || effect.Cap != m.runs[0].Terms().Cap {
			m.t.Errorf("%v have read %d groups, %d of them wrongly, and the dry run says %+v", members, len(all), len(forbidden), effect)
		}
	}
}

func (m *matter) delete(run *matterRun) {
	check(m.t, m.customer.Delete(m.t.Context(), run.ID()))
	run.deleted = true
}

// agrees holds each run's status and audit, and what each owner is said to have been given, to the account.
func (m *matter) agrees(after string) {
	type finding struct {
		owner     ident.Enrollment
		forbidden bool
	}
	ctx, want, largest := m.t.Context(), map[finding][]uint32{}, uint32(0)
	for e, members := range m.owner {
		all, forbidden := m.readBy(members)
		if len(forbidden) > 0 {
			want[finding{members[0], true}] = forbidden
		}
		if largest = max(largest, uint32(len(all))); len(all) > int(m.runs[0].Terms().Cap) {
			want[finding{members[0], false}] = all
		}
		if given := must.Get(m.customer.GivenTo(ctx, m.runs[0].ID(), nameOf(e))); !slices.Equal(given.Groups, all) {
			m.t.Fatalf("after %s, %v have read %v, and are said to have been given %v", after, members, all, given.Groups)
		}
	}
	for _, run := range m.kept() {
		report, _, err := audit.Job(ctx, m.customer, audit.Known{Job: run.ID()})
		if err != nil || report.Violation != nil {
			m.t.Fatalf("after %s, the audit gives %+v, %v", after, report, err)
		}
		status := m.status(run.Job)
		most, audited := report.Exposure()
		if most != largest || status.LargestExposure != largest {
			m.t.Fatalf("after %s, the largest exposure is %d, and the status says %d and the audit %d", after, largest, status.LargestExposure, most)
		}
		m.checkVerdict(after, report, len(want) > 0)
		for source, overruns := range map[string][]job.Overrun{"status": status.Overruns, "audit": audited} {
			got := map[finding][]uint32{}
			for _, o := range overruns {
				of := finding{o.Owner, o.Forbidden}
				got[of] = append(got[of], o.Groups...)
			}
			if fmt.Sprint(got) != fmt.Sprint(want) {
				m.t.Fatalf("after %s, the %s of run %d has the findings %v, and not %v", after, source, slices.Index(m.runs, run), got, want)
			}
		}
	}
}

// checkVerdict allows `verified` only with no finding, and no deleted run that could hide one. `partial` needs a deleted run.
func (m *matter) checkVerdict(after string, report *audit.Report, hasFinding bool) {
	hidden := m.runs[len(m.runs)-1].deleted || slices.ContainsFunc(m.runs, func(run *matterRun) bool { return run.deleted && !run.Terms().Readers.IsZero() })
	if report.Verdict == audit.Verified && (hasFinding || hidden) || report.Verdict == audit.Partial && !report.Incomplete && len(m.kept()) == len(m.runs) {
		m.t.Fatalf("after %s, the audit gives %+v", after, report)
	}
}

var matters = flag.Uint64("matters", 1, "how many random histories of one upload to try")

func TestEveryReportAgreesWithTheKeysThatLeft(t *testing.T) {
	for seed := range *matters {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newMatter(t).wander(seed, 3) })
		t.Run(fmt.Sprint(seed, " with overruns"), func(t *testing.T) {
			m := newMatter(t)
			m.percent = 50
			// Six runs read each group twelve times, for which these have room even if no read is a repeat.
			m.wander(seed, 26)
			for e := range ident.Enrollment(7) { // Whatever chance has merged, these eight have read all.
				m.merge(e+1, e+2)
			}
			if m.agrees("the last merges"); len(job.OverCap(m.status(m.runs[0].Job).Overruns)) == 0 {
				t.Error("the history has no overrun")
			}
		})
	}
}

// wander takes the matter through a random history. So many owners come after the first run and are left alone, so that every rerun can finish.
func (m *matter) wander(seed uint64, steady int) {
	const working, all = 8, 12
	chance := rand.New(rand.NewPCG(seed, 53))
	for n := range all {
		m.enroll(n < working)
	}
	anyone := func() ident.Enrollment { return ident.Enrollment(1 + chance.IntN(all)) }
	m.run(job.Readers{})
	for range steady {
		m.enroll(true)
	}
	backup := m.backUp()
	steps := slices.Concat(slices.Repeat([]string{"a rerun", "a merge", "a merge", "a tag", "a tag", "a deletion"}, 4), []string{"a backup"})
	chance.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range slices.Concat([]string{"a rerun"}, steps, []string{"a restore", "a merge", "a deletion", "a merge"}) {
		switch a, b, kept := anyone(), anyone(), m.kept(); {
		case step == "a rerun":
			m.run([]job.Readers{{Require: "nda"}, {Exclude: job.EnrollmentsOf(a)}}[chance.IntN(2)])
		case step == "a merge" && a != b:
			m.merge(a, b)
		case step == "a tag":
			m.tag(a, !m.tagged[a])
		case step == "a deletion" && len(kept) > 1:
			m.delete(kept[1+chance.IntN(len(kept)-1)])
		case step == "a backup":
			backup = m.backUp()
		case step == "a restore":
			m.restore(backup)
		}
		m.agrees(step)
	}
}

func (m *matter) loseHandout(run *matterRun) {
	stored := filepath.Join(m.blobs, archive.HandoutOf(&job.Order{ID: run.ID(), Rerun: &job.Rerun{Input: m.runs[0].ID()}}).Key)
	for _, path := range append(m.copiesOf(stored), stored) {
		check(m.t, os.Remove(path))
	}
}

func TestRerunsOfAReleaseThatKeptNoHandoutsAreJudgedByTheirOwnTerms(t *testing.T) {
	m := newMatter(t)
	early := []ident.Enrollment{m.enroll(true), m.enroll(true)}
	m.run(job.Readers{})
	reader, lawful, twin := m.enroll(true), m.enroll(true), m.enroll(false)
	m.merge(lawful, twin)
	m.tag(twin, true)
	deletedThen := m.run(job.Readers{Require: "nda", Exclude: job.EnrollmentsOf(early...)})
	m.delete(deletedThen)
	m.loseHandout(deletedThen)
	m.merge(reader, early[0])
	m.agrees("a merge")
	m.tag(twin, false)

	late := m.enroll(true)
	m.enroll(true)
	m.run(job.Readers{})
	archivedThen := m.run(job.Readers{Exclude: job.EnrollmentsOf(m.enroll(false))})
	m.loseHandout(archivedThen)
	m.delete(archivedThen)
	rival := ident.Enrollment(len(m.owner))
	m.tag(rival, true)
	m.merge(late, rival)
	m.agrees("a deletion")
	m.restore(m.backUp())
	m.agrees("a restore")
}

func TestADryRunGoesByWhatEachRunGaveAndHasFound(t *testing.T) {
	m := newMatter(t)
	a, b, laptop := m.enroll(true), m.enroll(true), m.enroll(false)
	m.run(job.Readers{Require: "nda"})
	c, _ := m.enroll(true), m.enroll(true)
	m.run(job.Readers{Exclude: job.EnrollmentsOf(a, b)})
	m.tag(laptop, true)
	m.merge(a, laptop) // The run that excludes it gave it nothing.
	phone := m.enroll(false)
	m.merge(c, phone)
	m.tag(phone, true)
	m.merge(c, m.enroll(true)) // All have the tag now, and the finding stands.
	m.agrees("the merges")
}
