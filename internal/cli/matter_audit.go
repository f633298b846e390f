package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/audit"
	"capline/internal/customer/export"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

// latestOfUploads returns some jobs' statuses. Of several runs of one upload it takes the latest.
func latestOfUploads(ctx context.Context, c *client.Client, ids []client.JobID) (jobs []client.JobStatus, _ error) {
	inputOf := func(s client.JobStatus) (client.JobID, uint32) {
		if s.Rerun != nil {
			return s.Rerun.Input, s.Rerun.Earlier
		}
		return s.ID, 0
	}
	for _, id := range ids {
		status, err := c.Status(ctx, id)
		if err != nil {
			return nil, err
		}
		input, run := inputOf(status)
		if i := slices.IndexFunc(jobs, func(j client.JobStatus) bool { other, _ := inputOf(j); return other == input }); i < 0 {
			jobs = append(jobs, status)
		} else if _, other := inputOf(jobs[i]); run > other {
			jobs[i] = status
		}
	}
	return jobs, nil
}

// A matterAudit is the audit of several uploads, such as a matter's batches.
type matterAudit struct {
	Matter     string        `json:"matter,omitempty"`
	Verdict    audit.Verdict `json:"verdict"`
	Conclusion string        `json:"conclusion"`
	// Exposure is the most that one owner could read of all the uploads together. It is left out if an audit failed or a record is incomplete,
	// and has no documents unless this profile has every job's folder, and those tell which documents the uploads share.
	Exposure  *exposure `json:"exposure,omitempty"`
	CapGroups int64     `json:"cap_groups"`
	// Repeated counts the documents that were sent more than once, for each further time. Exposure counts them once.
	Repeated int64 `json:"repeated_documents,omitempty"`
	// MayShare tells that some may have been, and that the jobs' folders do not tell which.
	MayShare bool `json:"may_share_documents,omitempty"`
	// Deleted batches and the jobs of SentElsewhere are in no figure.
	Deleted       []client.JobID  `json:"deleted_batches,omitempty"`
	SentElsewhere []sentElsewhere `json:"sent_elsewhere,omitempty"`
	Cluster       client.Hash     `json:"cluster"`
	Manifest      client.Hash     `json:"manifest"`
	Saved         string          `json:"saved,omitempty"`
	Audits        []auditResult   `json:"audits"`

	total                    shares
	whole                    jobdir.Size
	failures, overruns, gaps error
	// isPinned tells that Manifest was known beforehand.
	isOffline, isPinned bool
}

type sentElsewhere struct {
	Job       client.JobID `json:"job"`
	Documents int          `json:"documents"`
}

func (a *auditCommands) auditMatter(ctx context.Context, c *client.Client, ids []client.JobID, matters []*results.Matter, known audit.Known, flags auditFlags) error {
	if flags.manifest != "" || flags.owner != 0 || len(flags.against)+len(flags.runs) > 0 {
		return usageErrorf("with several jobs only --cluster and --save apply: audit each by itself for the other flags, and use `capline given` for one owner")
	}
	jobs, err := latestOfUploads(ctx, c, ids)
	if err != nil {
		return err
	}
	save := flags.save
	if err := a.checkSave(ctx, c, save, ids...); err != nil {
		return err
	}
	m, numbers := &matterAudit{Verdict: audit.Verified, total: shares{}}, map[client.JobID]int{}
	for _, named := range matters {
		m.Deleted = append(m.Deleted, named.Deleted...)
		if len(named.Batches) == len(ids) {
			for _, b := range named.Batches {
				numbers[b.ID] = b.Number
			}
			if err := m.takeName(ctx, named); err != nil {
				return err
			}
		}
	}
	flags.save.Path = ""
	for i, j := range jobs {
		result, err := a.auditJob(ctx, c, j.ID, known, flags)
		if err != nil {
			return fmt.Errorf("job %s: %w", words.ShortID(j.ID), err)
		}
		result.Batch, result.Terms = cmp.Or(numbers[j.ID], i+1), cmp.Or(result.Terms, j.Terms)
		if save.Path == "" {
			result.bundle = nil
		}
		m.add(result)
	}
	if !m.MayShare {
		if err := a.countOnce(m, m.total, &m.whole); err != nil {
			return err
		}
	}
	m.conclude()
	if save.Path != "" {
		if err := a.saveMatter(ctx, c, m, save); err != nil {
			return exitErrorf(exitFailed, "the audit's verdict is %q, but saving its record failed: %w", m.Verdict, err)
		}
		m.Saved = save.Name()
		if export.IsKeptStream(a.stdout, save.Path) { // It is to hold nothing but the record.
			a.stdout = a.stderr
		}
	}
	return cmp.Or(a.emit(m, m.print), m.outcome())
}

func (m *matterAudit) takeName(ctx context.Context, named *results.Matter) error {
	counts, err := named.SentElsewhere(ctx)
	for id, documents := range counts {
		m.SentElsewhere = append(m.SentElsewhere, sentElsewhere{id, documents})
	}
	slices.SortFunc(m.SentElsewhere, func(a, b sentElsewhere) int { return bytes.Compare(a.Job[:], b.Job[:]) })
	m.Matter = named.Name
	return err
}

// add takes the audit of one more upload.
func (m *matterAudit) add(result auditResult) {
	if err := result.outcome(); exitCode(err) == exitOverCap {
		m.overruns = cmp.Or(m.overruns, fmt.Errorf("job %s: %w", words.ShortID(result.Job), err))
	} else if exitCode(err) == exitIncomplete {
		m.gaps = cmp.Or(m.gaps, fmt.Errorf("job %s: %w", words.ShortID(result.Job), err))
	} else if err != nil {
		m.failures = errors.Join(m.failures, fmt.Errorf("job %s: %w", words.ShortID(result.Job), err))
	}
	if result.Verdict != audit.Verified && m.Verdict != audit.Failed && (result.Verdict != audit.Partial || m.Verdict == audit.Verified) {
		m.Verdict = result.Verdict
	}
	for owner, size := range result.shares {
		m.total[owner] = jobdir.Plus(m.total[owner], size)
	}
	m.MayShare = m.MayShare || result.Exposure == nil && result.Terms.Groups > 0
	if result.Exposure != nil {
		m.whole = jobdir.Plus(m.whole, jobdir.Size{Documents: result.Exposure.Whole.Documents, Bytes: result.Exposure.Whole.Bytes})
	}
	m.whole.Groups, m.CapGroups = m.whole.Groups+int64(result.Terms.Groups), m.CapGroups+int64(result.Terms.Cap)
	result.owners, result.shares = len(result.shares), nil
	m.Cluster, m.Audits = cmp.Or(m.Cluster, result.Cluster), append(m.Audits, result)
}

func (m *matterAudit) outcome() error { return cmp.Or(m.failures, m.overruns, m.gaps) }

// countOnce takes out of the sums, for the whole and for each owner, the documents that they count more than once.
func (a *auditCommands) countOnce(m *matterAudit, total shares, whole *jobdir.Size) error {
	jobs := make([]*jobdir.Job, len(m.Audits))
	for i, result := range m.Audits {
		var err error
		jobs[i], err = a.openJob(result.Job)
		if err != nil {
			return err
		}
	}
	o, err := jobdir.OverlapOf(jobs)
	if err != nil {
		a.notef("The exposure cannot be given in documents: %v", err)
		m.MayShare = true
		return nil
	}
	m.Repeated, m.MayShare, *whole = o.Repeats.Documents, o.Unknown, jobdir.Minus(*whole, o.Repeats)
	if m.Repeated == 0 {
		return nil
	}
	for owner, size := range total {
		given := make([][]uint32, len(jobs))
		for i, result := range m.Audits {
			if !restsOnClustersWord(result.Report) { // Otherwise its groups are not known, and all count.
				_, given[i] = wholeRecount(result.Report).GivenTo(owner)
			}
		}
		size = jobdir.Minus(size, o.RepeatsIn(given))
		total[owner] = jobdir.Size{Groups: size.Groups, Documents: min(size.Documents, whole.Documents), Bytes: min(size.Bytes, whole.Bytes)}
	}
	return nil
}

func (m *matterAudit) conclude() {
	overCap := m.overruns != nil
	m.Manifest, m.Exposure = m.fingerprint(), m.total.largest(m.whole)
	if m.MayShare {
		m.Exposure = &exposure{jobdir.Size{Groups: m.Exposure.Most.Groups}, jobdir.Size{Groups: m.whole.Groups}}
	}
	if m.Verdict == audit.Verified && len(m.Deleted) > 0 {
		m.Verdict = audit.Partial
	}
	if m.Verdict == audit.Failed {
		m.Conclusion, m.Exposure = "FAILED. Do not rely on these records.", nil
		return
	}
	m.Conclusion = "VERIFIED. The cluster followed every rule."
	switch {
	case overCap && !slices.ContainsFunc(m.Audits, auditResult.passesCap):
		m.Conclusion = "QUALIFIED. The cluster followed every rule, but a merge has shown that AN OWNER WHO MAY NOT READ A JOB WAS GIVEN PART OF IT."
	case overCap:
		m.Conclusion = "QUALIFIED. The cluster followed every rule, but a merge has shown that A CAP WAS EXCEEDED."
	case m.Verdict == audit.Partial:
		m.Conclusion = "PARTIAL. The cluster followed every rule in the records that it has, but some are deleted or lost."
	case m.Verdict == audit.Qualified:
		m.Conclusion = "QUALIFIED. The cluster followed every rule, but a merge has left some results without an independent check."
	}
	if slices.ContainsFunc(m.Audits, func(result auditResult) bool { return result.Incomplete }) {
		m.Conclusion += fmt.Sprintf(" Part of the record is lost, as after a restore, so how much one owner of machines could read is not known. The caps add up to %s.", words.Count(m.CapGroups, "group"))
		m.Exposure = nil
		return
	}
	most, whole := m.Exposure.Most.Groups, m.Exposure.Whole.Groups
	share := func(groups int64) string {
		if m.Repeated > 0 || m.MayShare { // It would be too low.
			return words.Count(groups, "group")
		}
		return fmt.Sprintf("%s (%s)", words.Count(groups, "group"), words.Percent(groups, whole))
	}
	m.Conclusion += fmt.Sprintf(" Of the %s in %s, the most that any one owner of machines could read in all their runs together is %s. The caps add up to %s.",
		words.Count(whole, "group"), words.Count(len(m.Audits), "upload"), share(most), share(m.CapGroups))
	if m.Repeated > 0 {
		m.Conclusion += fmt.Sprintf(" The uploads share documents: %s of those sent were repeats, each under a further cap.", words.Number(m.Repeated))
	} else if m.MayShare {
		m.Conclusion += " That is given as no share, since the records at hand do not tell whether the uploads have documents in common."
	}
}
