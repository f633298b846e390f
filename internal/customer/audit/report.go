package audit

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A Verdict is the conclusion of an audit.
type Verdict string

// The verdicts.
const (
	// Verified means that the ledger followed every rule, and that the cap and independence hold for owners as now known.
	Verified Verdict = "verified"
	// Qualified means that the ledger followed every rule, but a merge has since shown an owner
	// to be over the cap or none of the job's readers, or a result to lack independent agreement.
	Qualified Verdict = "qualified"
	// Partial means that the records at hand show nothing amiss, but a finding could lie in their Gaps, or in a run that is deleted or lost.
	Partial Verdict = "partial"
	// Failed means that the record is not genuine, or shows a rule broken.
	Failed Verdict = "failed"
)

// A Report is what an audit found.
type Report struct {
	Verdict   Verdict    `json:"verdict"`
	Violation *Violation `json:"violation,omitempty"`

	Job   ident.Job `json:"job"`
	Terms job.Terms `json:"terms"`
	// Cluster is the fingerprint of the keys that signed. It and Manifest are pinned if they were known beforehand.
	Cluster        ident.Hash `json:"cluster"`
	ClusterPinned  bool       `json:"cluster_pinned"`
	Manifest       ident.Hash `json:"manifest"`
	ManifestPinned bool       `json:"manifest_pinned"`
	// Rehearsed tells that only a rehearsal of a restore ran the job. Cluster is then not the real one's.
	Rehearsed bool `json:"rehearsed,omitempty"`
	// FormerSeed tells that the job's seed is from before a rotation of the cluster's secret.
	FormerSeed bool `json:"former_seed,omitempty"`
	// Checkpoint is set once its signature has been found to cover the Records.
	Checkpoint         string `json:"checkpoint,omitempty"`
	Records            int    `json:"records"`
	EarlierCheckpoints int    `json:"earlier_checkpoints"`
	// ResultsDigest is what the cluster has signed of the results' bytes, as it does once the job has ended.
	ResultsDigest ident.Hash `json:"results_digest,omitzero"`
	// hasOutcome tells that Checkpoint has each slice's, and signedAsRestored that one says that a restore ended the job.
	hasOutcome, signedAsRestored bool
	// needsOlder tells that only an earlier checkpoint commits to some results.
	needsOlder bool

	// AllRuns is set if other runs have given out more than this record has, and Incomplete if the cluster has lost some of that.
	AllRuns    *AllRuns `json:"all_runs,omitempty"`
	Incomplete bool     `json:"exposure_incomplete,omitempty"`
	// ReadersIncomplete tells that what it has lost may have had a forbidden reader.
	ReadersIncomplete bool `json:"readers_incomplete,omitempty"`
	// ForbiddenElsewhere has the forbidden readers that the cluster reports, and that no audited record shows in full.
	ForbiddenElsewhere []job.Overrun `json:"forbidden_elsewhere,omitempty"`
	// Gaps says what the records at hand leave open. An audit at the cluster takes its word for that.
	Gaps []string `json:"gaps,omitempty"`
	// sawStatus tells that the job's status was at hand, and restored that it or the outcome says that a restore ended the job.
	sawStatus, restored bool
	// lacksRun tells that a run which counts has no signed and current record at hand.
	lacksRun bool

	// Recount is nil if the transcript could not be replayed to its end.
	*Recount
}

// A Recount is the state of the job at the end of its transcript.
type Recount struct {
	// State is Running for any job that has not ended, since not every hold is on the record.
	State job.State `json:"state"`
	Counts

	// Limit is the most that an owner could be dealt in the end, and PeakLimit at any time. LiftedAfter is set,
	// to the number of draws that its slice had made until then, if the limit ever rose above half the cap.
	Limit       uint32 `json:"limit"`
	PeakLimit   uint32 `json:"peak_limit"`
	LiftedAfter *int64 `json:"lifted_after_draws,omitempty"`
	// Stored counts the groups that were uploaded. NarrowestWindow is the fewest cards that a group's first readers
	// drew from while more groups were to come, and zero if the whole job was in the window at every draw.
	Stored          uint32 `json:"stored"`
	NarrowestWindow uint32 `json:"narrowest_window,omitempty"`
	Lots            Lots   `json:"lots"`
	// Slices is empty for a job in one piece. All else is about the whole job, whose limits are the sums of the slices'.
	Slices []Slice `json:"slices,omitempty"`
	// Rerun is set if the job shares its budget with earlier runs. Its exposures then count those too.
	Rerun *Rerun `json:"rerun,omitempty"`
	// Reads counts distinct pairs of owner and group, and Exposures has every owner who read any, largest first.
	Reads     uint64         `json:"reads"`
	Exposures []job.Exposure `json:"exposures"`
	Overruns  []job.Overrun  `json:"overruns,omitempty"`
	// LostTags lists the owners from whom the operator took a required tag, after they had read and before the job ended.
	LostTags []ident.Enrollment `json:"lost_tags,omitempty"`

	// Accepted and CombinesAccepted count the groups and the combines that have a result.
	Accepted         uint32 `json:"accepted"`
	CombinesAccepted uint32 `json:"combines_accepted"`
	// Faulty counts the accepted groups in which the function failed on a document.
	Faulty  uint32       `json:"faulty,omitempty"`
	GivenUp []ident.Task `json:"given_up,omitempty"`
	// A merge left these accepted tasks short of independent agreement. Further owners have since
	// Reconfirmed some. The rest are still Dependent, or Disputed.
	Reconfirmed []ident.Task `json:"reconfirmed,omitempty"`
	Dependent   []ident.Task `json:"dependent,omitempty"`
	Disputed    []ident.Task `json:"disputed,omitempty"`

	// ResultsCompared is set if what the cluster shows the customer was found to match the transcript.
	ResultsCompared bool `json:"results_compared"`
	// LatestRun is set if the cluster says that the documents have been run again since.
	LatestRun ident.Job `json:"latest_run,omitzero"`

	owners *owners
	merges [][]uint32
	// forbiddenHere tells that some of the Forbidden among Overruns are this run's own.
	forbiddenHere bool
}

// A Slice is a range of a job's groups that was dealt by itself, under a share of the cap.
type Slice struct {
	ID     ident.Job `json:"id"`
	First  uint32    `json:"first"`
	Groups uint32    `json:"groups"`
	Cap    uint32    `json:"cap_groups"`
}

// A Rerun says how far the charges that a job inherited were checked.
type Rerun struct {
	// Input is the job that uploaded the groups, and Skipped counts those that this run leaves out.
	Input   ident.Job `json:"input"`
	Skipped uint32    `json:"skipped"`
	// Audited lists the earlier runs that were replayed and compared, oldest first. Whole tells that they lead from Input to this one.
	Audited []ident.Job `json:"audited,omitempty"`
	Whole   bool        `json:"whole"`
	// Completes has the results of the groups that are left out, and Doubted lists those of them that lack independent agreement.
	Completes ident.Job    `json:"completes,omitzero"`
	Doubted   []ident.Task `json:"doubted,omitempty"`

	leavesOut func(group uint32) bool
	// unchecked is a run that some of those results come from, and whose record was not at hand.
	unchecked ident.Job
}

// GivenTo returns the enrollments that are one owner with e, and the groups that it was given in this run or an earlier one, in order.
func (c *Recount) GivenTo(e ident.Enrollment) (enrollments []ident.Enrollment, groups []uint32) {
	who, known := c.owners.readers[e]
	if !known {
		return []ident.Enrollment{e}, nil
	}
	record := c.owners.list[c.owners.root(who)]
	return sorted(record.enrollments), sorted(record.groups)
}

// GroupsOf is the groups of GivenTo in any order. The caller must not change them.
func (c *Recount) GroupsOf(e ident.Enrollment) []uint32 {
	if who, known := c.owners.readers[e]; known {
		return c.owners.list[c.owners.root(who)].groups
	}
	return nil
}

// Counts are numbers of entries in a transcript.
type Counts struct {
	Entries uint64 `json:"entries"`
	Draws   uint64 `json:"draws"`
	// Retries counts the draws of a group's further cards.
	Retries   uint64 `json:"retries"`
	Handovers uint64 `json:"handovers"`
	Splits    uint64 `json:"splits"`
	Merges    uint64 `json:"merges"`
	Resumes   uint64 `json:"resumes"`
	// UpgradedAt is the entry at which a job that began under an earlier version of the rules first went on under a later.
	UpgradedAt uint64 `json:"upgraded_at,omitempty"`
}

// LargestExposure is the most groups that one owner could read.
func (c *Recount) LargestExposure() uint32 {
	if len(c.Exposures) == 0 {
		return 0
	}
	return c.Exposures[0].Groups
}

func (report *Report) sumUp(run *run) {
	c := &Recount{State: job.Finished, Exposures: []job.Exposure{}, owners: run.owners, merges: run.merges()}
	for _, r := range run.slices {
		c.add(r)
	}
	if first := run.slices[0]; first.manifest.Rerun != nil {
		// A run names the one before it only as it inherits.
		c.Rerun = &Rerun{Input: first.input(), Audited: first.earlier, Whole: first.whole && run.hasCharges(), Completes: first.manifest.Completes, leavesOut: run.leftOut()}
		for _, r := range run.slices {
			c.Rerun.Skipped += r.skipped
		}
		if !run.hasCharges() {
			c.Stored = 0
		}
	}
	for _, o := range run.owners.list {
		c.countOwner(o, report.Terms.CapInForce(c.State.Ended(), c.Stored))
	}
	forbidden := run.forbiddenSoFar()
	c.Overruns, c.forbiddenHere = job.WithForbidden(c.Overruns, forbidden), len(forbidden) > len(run.forbiddenBefore)
	c.LostTags = slices.Compact(sorted(c.LostTags))
	slices.SortFunc(c.Exposures, func(a, b job.Exposure) int {
		return cmp.Or(cmp.Compare(b.Groups, a.Groups), cmp.Compare(a.Owner, b.Owner))
	})
	for _, tasks := range [][]ident.Task{c.GivenUp, c.Reconfirmed, c.Dependent, c.Disputed} {
		slices.SortFunc(tasks, func(a, b ident.Task) int { return cmp.Or(cmp.Compare(a%2, b%2), cmp.Compare(a, b)) }) // Groups come first.
	}
	report.Recount, report.Verdict = c, c.verdict()
}

// add counts one slice in.
func (c *Recount) add(r *replay) {
	place := r.manifest.Slice
	if r.isSlice() {
		c.Slices = append(c.Slices, Slice{r.manifest.Job, place.First, r.terms.Groups, r.terms.Cap})
	}
	if c.State != job.Running && r.state != job.Finished {
		c.State = r.state
	}
	c.Counts.add(r.counts)
	c.Lots.add(r.summary, place)
	c.Limit, c.PeakLimit, c.Stored = c.Limit+uint32(r.limit), c.PeakLimit+uint32(r.peakLimit), c.Stored+r.stored
	c.NarrowestWindow, c.LostTags = leastKnown(c.NarrowestWindow, r.narrowest), append(c.LostTags, r.untagged...)
	if r.liftedAfter >= 0 && (c.LiftedAfter == nil || r.liftedAfter < *c.LiftedAfter) {
		c.LiftedAfter = new(r.liftedAfter)
	}
	for t := range r.tasks {
		c.countTask(t, place, r.quorum)
	}
}

// add counts a merge or a resumption once, although each slice has it.
func (c *Counts) add(slice Counts) {
	c.Entries, c.Draws, c.Retries = c.Entries+slice.Entries, c.Draws+slice.Draws, c.Retries+slice.Retries
	c.Handovers, c.Splits = c.Handovers+slice.Handovers, c.Splits+slice.Splits
	c.Merges, c.Resumes, c.UpgradedAt = max(c.Merges, slice.Merges), max(c.Resumes, slice.Resumes), slice.UpgradedAt
}

// leastKnown takes zero for unknown.
func leastKnown[T cmp.Ordered](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// leftOut returns a test for the groups that a rerun does not run. It keeps only the manifests.
func (run *run) leftOut() func(group uint32) bool {
	var manifests []*pack.Manifest
	for _, r := range run.slices {
		manifests = append(manifests, r.manifest)
	}
	return func(group uint32) bool {
		return slices.ContainsFunc(manifests, func(m *pack.Manifest) bool {
			return group >= m.Slice.First && group-m.Slice.First < m.Terms.Groups && m.Skipped.Has(group-m.Slice.First)
		})
	}
}

func (c *Recount) verdict() Verdict {
	if len(c.Overruns)+len(c.Dependent)+len(c.Disputed) > 0 || c.Rerun != nil && len(c.Rerun.Doubted) > 0 {
		return Qualified
	}
	return Verified
}

func (c *Recount) countOwner(o owner, capGroups uint32) {
	exposure := len(o.groups)
	if exposure == 0 {
		return
	}
	c.Reads += uint64(exposure)
	c.Exposures = append(c.Exposures, job.Exposure{Owner: o.lowest, Groups: uint32(exposure)})
	if exposure > int(capGroups) {
		c.Overruns = append(c.Overruns, job.Overrun{
			Owner: o.lowest, Enrollments: sorted(o.enrollments), Groups: sorted(o.groups), Acknowledged: o.acknowledged == exposure,
		})
	}
}

func (c *Recount) countTask(t *task, place job.Slice, quorum int) {
	switch {
	case t.outcome == givenUp:
		c.GivenUp = append(c.GivenUp, place.Task(t.id))
	case t.outcome == disputed:
		c.Disputed = append(c.Disputed, place.Task(t.id))
	case t.unconfirmed(quorum):
		c.Dependent = append(c.Dependent, place.Task(t.id))
	case t.doubted:
		c.Reconfirmed = append(c.Reconfirmed, place.Task(t.id))
	}
	switch {
	case !t.hasResult():
	case t.id.IsCombine():
		c.CombinesAccepted++
	case t.result&faulty != 0:
		c.Faulty++
		fallthrough
	default:
		c.Accepted++
	}
}
