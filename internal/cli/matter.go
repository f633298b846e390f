package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/customer/audit"
	"capline/internal/customer/jobdir"
)

// connectToUploads finds the jobs that some arguments name. Of several runs of one upload it takes the latest.
func (a *app) connectToUploads(ctx context.Context, args []string) (c *client.Client, jobs []client.JobStatus, _ error) {
	inputOf := func(s client.JobStatus) (client.JobID, uint32) {
		if s.Rerun != nil {
			return s.Rerun.Input, s.Rerun.Earlier
		}
		return s.ID, 0
	}
	for _, arg := range args {
		connected, id, err := a.connectToJob(ctx, arg, profile.Customer)
		if err != nil {
			return nil, nil, err
		}
		c = connected
		status, err := c.Status(ctx, id)
		if err != nil {
			return nil, nil, err
		}
		input, run := inputOf(status)
		if i := slices.IndexFunc(jobs, func(j client.JobStatus) bool { other, _ := inputOf(j); return other == input }); i < 0 {
			jobs = append(jobs, status)
		} else if _, other := inputOf(jobs[i]); run > other {
			jobs[i] = status
		}
	}
	return c, jobs, nil
}

// A matterAudit is the audit of several uploads, such as a matter's batches.
type matterAudit struct {
	Verdict    audit.Verdict `json:"verdict"`
	Conclusion string        `json:"conclusion"`
	// Exposure is the most that one owner could read of all the uploads together. It is left out if an audit failed or a record is incomplete,
	// and has no documents unless this profile has every job's folder, and those tell which documents the uploads share.
	Exposure  *exposure `json:"exposure,omitempty"`
	CapGroups int64     `json:"cap_groups"`
	// Repeated counts the documents that were sent more than once, for each further time. Exposure counts them once.
	Repeated int64 `json:"repeated_documents,omitempty"`
	// MayShare tells that some may have been, and that the jobs' folders do not tell which.
	MayShare bool          `json:"may_share_documents,omitempty"`
	Audits   []auditResult `json:"audits"`
}

func (a *app) auditMatter(ctx context.Context, args []string, known audit.Known, flags auditFlags) error {
	if flags.save.Path != "" || flags.manifest != "" || flags.owner != 0 || len(flags.against)+len(flags.runs) > 0 {
		return usageErrorf("with several jobs only --cluster applies: audit each by itself for the other flags, and use `capline given` for one owner")
	}
	c, jobs, err := a.connectToUploads(ctx, args)
	if err != nil {
		return err
	}
	matter, total := matterAudit{Verdict: audit.Verified}, shares{}
	var whole jobdir.Size
	var failures, overruns, gaps error
	inDocuments := true
	for _, j := range jobs {
		result, err := a.auditJob(ctx, c, j.ID, known, flags)
		if err != nil {
			return fmt.Errorf("job %s: %w", words.ShortID(j.ID), err)
		}
		if err := result.outcome(); exitCode(err) == exitOverCap {
			overruns = cmp.Or(overruns, fmt.Errorf("job %s: %w", words.ShortID(j.ID), err))
		} else if exitCode(err) == exitIncomplete {
			gaps = cmp.Or(gaps, fmt.Errorf("job %s: %w", words.ShortID(j.ID), err))
		} else if err != nil {
			failures = errors.Join(failures, fmt.Errorf("job %s: %w", words.ShortID(j.ID), err))
		}
		if result.Verdict != audit.Verified && matter.Verdict != audit.Failed && (result.Verdict != audit.Partial || matter.Verdict == audit.Verified) {
			matter.Verdict = result.Verdict
		}
		for owner, size := range result.shares {
			total[owner] = jobdir.Plus(total[owner], size)
		}
		if inDocuments = inDocuments && result.Exposure != nil; inDocuments {
			whole = jobdir.Plus(whole, jobdir.Size{Documents: result.Exposure.Whole.Documents, Bytes: result.Exposure.Whole.Bytes})
		}
		whole.Groups, matter.CapGroups = whole.Groups+int64(j.Terms.Groups), matter.CapGroups+int64(j.Terms.Cap)
		result.shares, matter.Audits = nil, append(matter.Audits, result)
	}
	if matter.MayShare = !inDocuments; inDocuments {
		if err := a.countOnce(&matter, total, &whole); err != nil {
			return err
		}
	}
	if matter.Exposure = total.largest(whole); matter.MayShare {
		matter.Exposure = &exposure{jobdir.Size{Groups: matter.Exposure.Most.Groups}, jobdir.Size{Groups: whole.Groups}}
	}
	matter.conclude(overruns != nil)
	return cmp.Or(a.emit(matter, matter.print), failures, overruns, gaps)
}

// countOnce takes out of the sums, for the whole and for each owner, the documents that they count more than once.
func (a *app) countOnce(m *matterAudit, total shares, whole *jobdir.Size) error {
	jobs := make([]*jobdir.Job, len(m.Audits))
	for i, result := range m.Audits {
		var err error
		if jobs[i], err = a.openJob(result.Job); err != nil {
			return err
		}
	}
	o, err := jobdir.OverlapOf(jobs)
	if err != nil {
		a.notef("The exposure cannot be given in documents: %v", err)
		m.MayShare = true
		return nil
	}
	if m.Repeated, m.MayShare, *whole = o.Repeats.Documents, o.Unknown, jobdir.Minus(*whole, o.Repeats); m.Repeated == 0 {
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

func (m *matterAudit) conclude(overCap bool) {
	if m.Verdict == audit.Failed {
		m.Conclusion, m.Exposure = "FAILED. Do not rely on these records.", nil
		return
	}
	switch m.Conclusion = "VERIFIED. The cluster followed every rule."; {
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
		m.Conclusion += " That is given as no share, since this profile cannot tell whether the uploads have documents in common."
	}
}

func (m matterAudit) print(p *page) {
	p.linef("%s", m.Conclusion)
	if m.Exposure != nil && m.Exposure.Whole.Documents > 0 {
		p.linef("No owner could read more than %s.", m.Exposure)
	}
	for _, result := range m.Audits {
		p.linef("")
		p.linef("Job %s: %s", words.ShortID(result.Job), result.Opinion.Conclusion)
		for _, finding := range result.Opinion.Findings {
			p.linef("  - %s", finding)
		}
	}
	p.linef("")
	p.linef("`capline audit JOB` says what was checked of each, and what an audit cannot show.")
}
