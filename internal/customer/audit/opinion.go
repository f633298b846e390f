package audit

import (
	"fmt"
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An Opinion is a report in plain sentences, for a reader who has not heard of Capline.
type Opinion struct {
	Conclusion string `json:"conclusion"`
	// Findings are what the reader should know although no rule was broken.
	Findings []string `json:"findings,omitempty"`
	// Checked says what was established, and Limits what was not.
	Checked []string `json:"checked,omitempty"`
	Limits  []string `json:"limits,omitempty"`
}

var breaches = map[Rule]string{
	Signature:    "The record is not the one that the cluster signed",
	History:      "The cluster has signed two histories of this job, or this one is the older of the two",
	Manifest:     "The record is not that of the job as submitted",
	Seed:         "The cluster has not proved that its draws were fixed in advance",
	Draws:        "A piece of the job was not assigned by the draw",
	Cap:          "The limit on what one owner may read was not respected",
	Readers:      "The terms on who may read were not respected",
	Independence: "Work was not checked by an independent owner",
	Procedure:    "The record shows a step that the rules do not allow",
	Results:      "What the cluster shows as the job's outcome differs from its signed record",
}

// Opinion puts the report into words.
func (report *Report) Opinion() Opinion {
	if v := report.Violation; v != nil {
		return Opinion{Conclusion: fmt.Sprintf("FAILED. %s: %v. Do not rely on this record.", breaches[v.Rule], v)}
	}
	return Opinion{Conclusion: report.conclusion(), Findings: report.findings(), Checked: report.checked(), Limits: report.limits()}
}

func (report *Report) share(groups uint32) string {
	return fmt.Sprintf("%s (%s)", words.Count(groups, "group"), words.Percent(groups, report.Terms.Groups))
}

func (report *Report) conclusion() string {
	largest, overruns := report.Exposure()
	exposure := fmt.Sprintf("Of the job's %s of documents, the most that any one owner of machines could read%s is %s. The cap is %s.",
		words.Count(report.Terms.Groups, "group"), report.over(), report.share(largest), report.share(report.Terms.Cap))
	// After a restore a transcript ends at the backup, and earlier releases did not sign why a job was cancelled.
	mayBeRestored := report.State == job.Cancelled && !report.sawStatus && !report.hasOutcome
	if most := report.Terms.CapInForce(report.State.Ended(), report.Stored); most < report.Terms.Cap && !report.restored {
		arrived := " Only %s arrived before the job ended, and the cap's share of those is %s."
		if mayBeRestored {
			arrived = " The record ends with %s uploaded. If no more arrived, the cap's share of those is %s."
		}
		exposure += fmt.Sprintf(arrived, words.Count(report.Stored, "group"), words.Number(most))
	}
	if mayBeRestored {
		exposure += " This bundle does not show why the job was cancelled. If it was by a restore, the record ends at the backup, and an owner may have been given more, up to the whole cap, or past it if it has been merged since."
	} else if report.restored && !report.sawStatus {
		exposure += " A restore ended the job, so the record ends at the backup, and an owner may have been given more, up to the whole cap, or past it if it has been merged since."
	}
	if len(report.Gaps) > 0 && report.sawStatus {
		exposure += " The records of other runs have gaps, for which this rests on the cluster's unsigned word."
	} else if len(report.Gaps) > 0 {
		exposure += " The records at hand have gaps, in which a finding could lie."
	}
	if report.Verdict == Verified {
		return "VERIFIED. The cluster followed every rule. " + exposure
	}
	if report.Verdict == Partial {
		return "PARTIAL. The cluster followed every rule as far as these records go. " + exposure
	}
	shortfall := "some results lack an independent check"
	if len(overruns) > 0 {
		shortfall = "AN OWNER WHO MAY NOT READ THE JOB WAS GIVEN PART OF IT"
	}
	if overruns = job.OverCap(overruns); len(overruns) > 0 {
		shortfall = "THE CAP WAS EXCEEDED"
		if mayBeRestored && !slices.ContainsFunc(overruns, report.passesWholeCap) {
			shortfall += ", unless a restore ended the job"
		}
	}
	return fmt.Sprintf("QUALIFIED. The cluster followed every rule, but volunteers who enrolled separately were later found to be one owner, and so %s. %s",
		shortfall, exposure)
}

func (report *Report) findings() (findings []string) {
	add := func(format string, args ...any) { findings = append(findings, fmt.Sprintf(format, args...)) }
	findings, _ = report.aboutOtherRuns()
	_, overruns := report.Exposure()
	for _, overrun := range overruns {
		decision := "No decision by the customer to go on is recorded."
		if overrun.Acknowledged {
			decision = "The record shows that the job was resumed without this owner."
		}
		heading := "Over the cap"
		if overrun.Forbidden {
			heading = "Excluded, or without a required tag"
		}
		add("%s: enrollments %s are one owner, who could read %s: numbers %s. %s %s",
			heading, some(overrun.Enrollments), report.share(uint32(len(overrun.Groups))), some(overrun.Groups), report.besides(overrun), decision)
	}
	if len(report.LostTags) > 0 {
		// A merge is a finding only in the runs that gave the owner anything, and any other records just that the tag is gone.
		how := ""
		if report.Rerun != nil {
			how = ", or merged them with one who lacks it"
		}
		add("Tag taken away: the operator took a required tag from owners who had read some of the job (enrollments %s)%s. They were given nothing while they lacked it.", some(report.LostTags), how)
	}
	for _, list := range []struct {
		tasks []ident.Task
		what  string
	}{
		{report.Disputed, "Disputed: for %s, an owner was found to have checked its own work, and independent owners did not confirm the result (%s)."},
		{report.Dependent, "Not independently checked: for %s, an owner was found to have checked or combined its own work, and no further check has been completed (%s)."},
		{report.Reconfirmed, "Checked again: for %s, an owner was found to have checked or combined its own work, and independent owners then confirmed the result (%s)."},
		{report.GivenUp, "No result: the job gave up on %s (%s)."},
	} {
		if len(list.tasks) > 0 {
			add(list.what, words.Count(len(list.tasks), "task"), some(list.tasks))
		}
	}
	if rerun := report.Rerun; rerun != nil && len(rerun.Doubted) > 0 {
		add("In doubt from an earlier run: for %s whose results this run takes from job %v, an owner was found to have checked or combined its own work, and independent owners have not confirmed the result (%s).",
			words.Count(len(rerun.Doubted), "group"), rerun.Completes, some(rerun.Doubted))
	}
	if report.Faulty > 0 {
		add("Failed documents: in %s, %d owners agreed that the function fails on a document.", words.Count(report.Faulty, "group"), 2+report.Terms.Checks)
	}
	unusual, usual := report.Lots.byPasses()
	if len(unusual) > 0 {
		add("Passed over: for %s, the cluster passed over more than %d owners who were ahead in the lot (%s). They may have been away. "+
			"But a placer that hid them, or the cluster, could so have chosen who got the task.", words.Count(len(unusual), "card"), FreePasses, some(unusual))
	}
	if len(usual) > 0 {
		add("Often passed over: in %s of %s, the cluster passed over more than %d owners, and at most %d. None of these stands out from the job's other lots, "+
			"as when owners come and go. But a placer that hid owners throughout would leave the same record, and had that many more to choose from.",
			words.Number(len(usual)), words.Count(report.Lots.Drawn, "lot"), FreePasses, usual[0].Owners)
	}
	if lots := report.Lots; lots.Lopsided > 0 {
		add("Left off a list: in %s of %s, the cluster's list lacked most of the owners who had worked on the job and could have taken the card, and at most %d. "+
			"Each list was long enough to keep any one owner's chance within the bound, and a sample of a large fleet looks so. But a placer that hid those owners would leave the same record.",
			words.Number(lots.Lopsided), words.Count(lots.Drawn, "lot"), lots.LeftOut)
	}
	if report.LiftedAfter != nil {
		draws := words.Count(*report.LiftedAfter, "draw")
		if len(report.Slices) > 0 {
			draws += " of one slice"
		}
		add("Margin lifted: an owner is normally given at most half the cap, in case two turn out to be one. After %s the cluster raised that, to at most %s, as the job's terms allow when owners are few.",
			draws, words.Count(report.PeakLimit, "group"))
	}
	switch report.State {
	case job.Running:
		add("Not ended: this audit covers the job only as far as it has come.")
	case job.Cancelled:
		add("Cancelled: the job was stopped before it finished. What had been read by then is counted.")
	}
	return findings
}

// besides says what else an owner got. A forbidden reader is shut out only of the runs that found it so.
func (report *Report) besides(overrun job.Overrun) string {
	if !overrun.Forbidden || report.Rerun == nil && report.LatestRun == (ident.Job{}) && report.sawStatus {
		return "It was given nothing more once that was known."
	}
	const shutOut = "The runs that gave it those gave it no more once that was known. "
	counting := report.Recount
	if all := report.AllRuns; all != nil && all.Recount != nil {
		counting = all.Recount
	}
	if _, groups := counting.GivenTo(overrun.Owner); len(groups) > len(overrun.Groups) {
		return fmt.Sprintf(shutOut+"Other runs admitted it, and with theirs it could read %s.", report.share(uint32(len(groups))))
	}
	return shutOut + "Another run admits it if it meets that run's terms."
}

func (report *Report) checked() []string {
	checked := []string{
		fmt.Sprintf("The record is genuine. The cluster's signature covers all %s entries, in their order.", words.Number(report.Entries)),
		fmt.Sprintf("The draws followed the seed. The random seed provably follows from the job's own description, and repeating the %s from it gave the recorded outcome each time.",
			words.Count(report.Draws, "draw")),
		fmt.Sprintf("Reading was recounted for %s, including work that was abandoned, repeated or only combined. No draw took an owner, as then known, past %s.",
			words.Count(len(report.Exposures), "owner"), words.Count(report.PeakLimit, "group")),
		fmt.Sprintf("Work was checked. Each of the %s was accepted only when %d owners, then known as different, agreed on it. None was given its own work to check or combine.",
			words.Count(report.Accepted+report.CombinesAccepted, "result"), 1+report.Terms.Checks),
	}
	if n := len(report.Slices); n > 0 {
		checked = append(checked, fmt.Sprintf("The job was dealt in %d slices, which share no group, and whose shares of the cap sum to no more than it. Each owner's reading was added up over them all. "+
			"An owner whom a merge put over its share of one slice was given nothing more of any.", n))
	}
	if !report.Terms.Readers.IsZero() {
		checked = append(checked, report.checkedReaders())
	}
	if lots := report.Lots; lots.Drawn > 0 {
		checked = append(checked, fmt.Sprintf("Each of the %s for retries and combines was repeated from the seed. The smallest was among %s. Those ahead in a lot were passed over %s in all.",
			words.Count(lots.Drawn, "lot"), words.Count(lots.Smallest, "owner"), words.Count(lots.Passes, "time")))
	}
	if report.NarrowestWindow > 0 {
		checked = append(checked, fmt.Sprintf("Groups were dealt from a moving window, which held at least %s until the last group had come in.",
			words.Count(report.NarrowestWindow, "card")))
	}
	if rerun := report.Rerun; rerun != nil && len(rerun.Audited) > 0 {
		checked = append(checked, fmt.Sprintf("The counts cover the same documents' %s too (%s). Each was audited, and passed on all that it gave out.",
			words.Count(len(rerun.Audited), "earlier run"), some(rerun.Audited)))
	}
	if report.ManifestPinned {
		checked = append(checked, "The job's description, which sets its cap, is the one that the customer submitted.")
	}
	if report.EarlierCheckpoints > 0 {
		checked = append(checked, fmt.Sprintf("The record carries on, unchanged, from %s.", words.Count(report.EarlierCheckpoints, "earlier signed checkpoint")))
	}
	if report.ResultsCompared {
		checked = append(checked, "The tasks that the customer is shown as accepted, disputed or failed are those that the record names.")
	}
	if report.ResultsCompared && report.ResultsDigest != (ident.Hash{}) {
		checked = append(checked, "The results that the customer is shown are, byte for byte, those that the cluster has signed.")
	}
	return checked
}

func (report *Report) limits() (limits []string) {
	_, limits = report.aboutOtherRuns()
	if report.Rehearsed {
		limits = append(limits, "The job ran only in a rehearsal of a restore, whose owners and merges are not the real cluster's.")
	}
	if report.FormerSeed {
		limits = append(limits, "The job's seed is from a secret that the cluster has since replaced, so whoever had that could foresee its draws. "+
			"That is right only for a job that was submitted before the rotation.")
	}
	if !report.ClusterPinned {
		limits = append(limits, "Who signed was not checked, and anyone can sign a record of their own. Compare the cluster's fingerprint with one from a source that you trust.")
	}
	if !report.ManifestPinned {
		limits = append(limits, "That this is the job as the customer submitted it was not checked. Compare the manifest's fingerprint with the customer's.")
	}
	if rerun := report.Rerun; rerun != nil && !rerun.Whole {
		limits = append(limits, "Not every earlier run of these documents was at hand. What the missing ones gave out is counted as the cluster's signed record states it.")
	}
	if rerun := report.Rerun; rerun != nil && rerun.Skipped > 0 && rerun.unchecked == rerun.Completes {
		limits = append(limits, fmt.Sprintf("The results of %s are those of job %v, whose record was not at hand. Whether independent owners agreed on them was not checked.",
			words.Count(rerun.Skipped, "group"), rerun.Completes))
	}
	if report.Terms.Readers.Require != "" {
		limits = append(limits, "That each reader had the required tags is the cluster's signed word, and what a tag stands for is the operator's.")
	}
	if n := report.Lots.Listed; n > 0 {
		limits = append(limits, fmt.Sprintf("The cluster drew %s among the owners that it said were reachable or quickest. The record cannot show that its list was true.", words.Count(n, "lot")))
	}
	if n := report.Lots.Unverified; n > 0 {
		limits = append(limits, fmt.Sprintf("An earlier release chose who got %s of retries and combines, by lots that are not on the record.", words.Count(n, "card")))
	}
	return append(limits,
		fmt.Sprintf("The seed fixes which card a draw gives, and whom a lot names. The cluster decides when an attempt is late (which was the cause of %s), when a lot is drawn, which results are combined, and when a task is given up.",
			words.Count(report.Lots.Cards.Late, "further card")),
		"Owners are counted as the operator knows them. One person who enrolled twice, unnoticed, counts as two.",
		"The operator holds the keys and orders the requests. The record cannot show a key given out off the record, nor why one request came before another.",
		"The record says which owners agreed, and does not hold the results themselves.")
}

// some lists the first few items. The JSON form of a report has them all.
func some[T any](items []T) string {
	const most = 10
	var texts []string
	for _, item := range items[:min(most, len(items))] {
		texts = append(texts, fmt.Sprint(item))
	}
	if len(items) > most {
		return strings.Join(texts, ", ") + " and " + words.Number(len(items)-most) + " more"
	}
	return strings.Join(texts, ", ")
}
