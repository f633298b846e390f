package cli

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"capline/internal/base/words"
	"capline/internal/customer/audit"
)

// This file has the words of the report on several uploads. Its reader has not heard of Capline, and may be a court.

var howItWorks = []string{
	"The documents were encrypted by the customer, divided into small groups, and worked on by volunteers' computers. A group is one family of documents, such as a mail with its attachments, or a few unrelated documents.",
	"An owner is one volunteer, with all of that person's or organisation's computers. An owner can read a group only if the cluster, which is the service that hands out the work, gives it that group's key.",
	"Each batch is one upload of documents, and has a cap: the most groups of it that any one owner may ever be given. Running a batch again does not raise its cap.",
	"The cluster wrote down every key that it gave out, and signed that record. This audit has gone through the record again, entry by entry. An owner who was given a key counts as having read all of that group, whether or not it did.",
}

func (m *matterAudit) print(p *page) {
	if m.Matter != "" {
		p.linef("Audit of the matter %q", m.Matter)
		p.linef("")
	}
	p.linef("%s", m.Conclusion)
	m.printExposure(p)
	listUnder(p, "How the documents were handled", howItWorks)
	m.printBatches(p)
	listUnder(p, "Findings", m.findings())
	if m.Verdict != audit.Failed {
		listUnder(p, "What was checked", m.checked())
		listUnder(p, "What this audit cannot show", m.limits())
	}
	p.linef("")
	p.row("Cluster fingerprint", m.Cluster)
	p.row("Manifest fingerprint", m.Manifest)
	if m.Saved != "" {
		p.row("Record saved in", m.Saved)
		p.linef("Anyone can repeat this audit, offline: capline audit --bundle FILE --cluster FINGERPRINT --manifest FINGERPRINT")
	}
}

func (m *matterAudit) printExposure(p *page) {
	e := m.Exposure
	if e == nil || e.Whole.Documents == 0 {
		return
	}
	p.linef("No owner could read more than %s.", e)
	p.linef("")
	p.row("", "most for one owner", "sent in all", "share")
	p.row("Groups", words.Number(e.Most.Groups), words.Number(e.Whole.Groups), words.Percent(e.Most.Groups, e.Whole.Groups))
	p.row("Documents", words.Number(e.Most.Documents), words.Number(e.Whole.Documents), words.Percent(e.Most.Documents, e.Whole.Documents))
	if e.Whole.Bytes > 0 {
		p.row("Bytes", humanize.Comma(e.Most.Bytes), humanize.Comma(e.Whole.Bytes), words.Percent(e.Most.Bytes, e.Whole.Bytes))
	}
	p.linef("Each line gives the owner who had most by that measure, who need not be the same in all three. Documents that were never uploaded, such as further copies of one that was, are not counted.")
}

func (m *matterAudit) printBatches(p *page) {
	p.linef("")
	p.row("Batch", "Job", "Verdict", "Groups", "Cap", "Most for one owner", "Owners who read any")
	for _, result := range m.Audits {
		most, owners := "unknown", "unknown"
		if result.Verdict != audit.Failed && !result.Incomplete {
			largest, _ := result.Report.Exposure()
			most, owners = words.Number(largest), words.Number(result.owners)
		}
		p.row(result.Batch, words.ShortID(result.Job), result.Verdict, words.Number(result.Terms.Groups), words.Number(result.Terms.Cap), most, owners)
	}
}

func (m *matterAudit) findings() (findings []string) {
	for _, id := range m.Deleted {
		findings = append(findings, fmt.Sprintf("Deleted: job %s was a batch of the matter, and its record is gone. What owners read of it is in none of these figures.", words.ShortID(id)))
	}
	for _, other := range m.SentElsewhere {
		findings = append(findings, fmt.Sprintf("Also sent outside the matter: job %s sent %s with the very text of one in this matter. What owners read of that job is in none of these figures, and `capline audit %[1]s` gives it.",
			words.ShortID(other.Job), words.Count(other.Documents, "document")))
	}
	for _, result := range m.Audits {
		own := result.Opinion.Findings
		if result.Verdict != audit.Verified {
			own = slices.Concat([]string{result.Opinion.Conclusion}, own)
		}
		for _, finding := range own {
			findings = append(findings, fmt.Sprintf("Batch %d (job %s): %s", result.Batch, words.ShortID(result.Job), finding))
		}
	}
	return findings
}

func (m *matterAudit) all(is func(auditResult) bool) bool {
	return !slices.ContainsFunc(m.Audits, func(result auditResult) bool { return !is(result) })
}

func (m *matterAudit) checked() []string {
	var entries, draws, accepted int64
	for _, result := range m.Audits {
		entries, draws, accepted = entries+int64(result.Entries), draws+int64(result.Draws), accepted+int64(result.Accepted)+int64(result.CombinesAccepted)
	}
	checked := []string{
		fmt.Sprintf("The records are genuine. The cluster's signatures cover all %s entries of the batches' latest runs, in their order.", words.Number(entries)),
		fmt.Sprintf("Groups were handed out by a random draw that was fixed in advance. Repeating the %s gave the recorded outcome each time.", words.Count(draws, "draw")),
		fmt.Sprintf("Reading was counted again for %s, over every batch and every run, including work that was abandoned or repeated. No draw took an owner, as then known, past a cap.", words.Count(len(m.total), "owner")),
		fmt.Sprintf("Work was checked. Each of the %s was accepted only when different owners, as then known, agreed on it.", words.Count(accepted, "result")),
	}
	if m.isPinned || m.all(func(result auditResult) bool { return result.ManifestPinned }) {
		checked = append(checked, "Each batch's description, which sets its cap, is the one that the customer submitted.")
	}
	if m.all(func(result auditResult) bool { return result.ResultsCompared }) {
		checked = append(checked, "The results that the customer is shown are those that the records name.")
	}
	return checked
}

func (m *matterAudit) limits() []string {
	var limits []string
	if !m.all(func(result auditResult) bool { return result.ClusterPinned }) {
		limits = append(limits, "Who signed was not checked, and anyone can sign a record of their own. Compare the cluster's fingerprint with one from a source that you trust.")
	}
	if !m.isPinned && !m.all(func(result auditResult) bool { return result.ManifestPinned }) {
		limits = append(limits, "That these are the batches as the customer submitted them was not checked. Compare the manifest fingerprint with the customer's.")
	}
	if m.isOffline {
		limits = append(limits, "The signed records count groups. How many documents and bytes those hold is known only to the customer, whose own report gives that.")
	}
	return append(limits,
		"Which uploads make up the matter is the customer's word. The cluster does not know.",
		"Owners are counted as the cluster's operator knows them. One person who enrolled twice, unnoticed, counts as two.",
		"The operator holds the keys, and decides the order and the timing of the work. The record cannot show a key that was given out off the record.",
		"The record says which owners agreed on a result, and not that the result is a right answer.",
		"`capline audit JOB` gives the particulars of each batch.")
}
