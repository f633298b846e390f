// Package audit checks, from a job's signed transcript alone, that the ledger kept its promises.
//
// It replays the transcript entry by entry. The deck and the encoding are the ledger's own, but the rules are
// written afresh here, so that a mistake in the kernel does not excuse itself. It needs no document, result or key.
package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"capline/internal/proto/ident"
)

// Known is what the auditor knows apart from the bundle. Every field is optional.
type Known struct {
	// Cluster is the fingerprint of the keys that must have signed.
	Cluster ident.Hash
	// Job is the job that the bundle must be about.
	Job ident.Job
	// Manifests are the hashes of the manifests that the customer offered. The bundle's must be one of them.
	Manifests []ident.Hash
	// Earlier are checkpoints of the job that were seen before. The transcript must carry on from each.
	Earlier []Checkpoint
	// Runs are the earlier runs of the job's input, oldest first. The job must have inherited all that they gave out.
	Runs []*Bundle

	// elsewhere audits a run that Runs does not reach. It returns no report if that is not to be had.
	elsewhere func(context.Context, ident.Job) (*Report, error)
}

// A Checkpoint is a signed note for each of a job's slices, and where it was kept.
type Checkpoint struct {
	Source string
	Note   []byte
}

// Verify audits a bundle. A ledger that broke a rule gives a report with a Violation.
// An error means that no conclusion was reached.
func Verify(ctx context.Context, bundle *Bundle, known Known) (*Report, error) {
	report, _, err := verify(ctx, bundle, known)
	if err == nil {
		report.lacksRun = len(report.Gaps) > 0
		report.demandWholeChain()
	}
	return report, err
}

// verify also returns the replayed job, if the bundle passed.
func verify(ctx context.Context, bundle *Bundle, known Known) (*Report, *run, error) {
	var before inheritance
	var counting *Report // the last run that had its charges
	var runs chain
	for _, earlier := range known.Runs {
		report, replayed, err := verifyRun(ctx, earlier, Known{Cluster: bundle.signerOfRun(earlier)}, before)
		if err != nil {
			return nil, nil, err
		}
		if replayed == nil {
			return failedEarlier(bundle, known, report)
		}
		if replayed.hasCharges() {
			counting = report
		}
		before, runs = replayed.passOn(), append(runs, report)
	}
	report, replayed, err := verifyRun(ctx, bundle, known, before)
	if replayed == nil {
		return report, nil, err
	}
	if !replayed.hasCharges() && counting != nil {
		report.countIn(counting)
	}
	sources, err := runs.sourcesOf(ctx, report, known.elsewhere)
	if err != nil {
		return nil, nil, err
	} else if last := sources[len(sources)-1]; last.Violation != nil {
		return failedEarlier(bundle, known, last)
	}
	sources.passOnDoubts()
	ofSlices := replayed.gaps()
	report.Gaps = append(append(runs, report).gaps(sources), ofSlices...)
	report.lacksRun = len(ofSlices) > 0 || report.mayMissReader() || report.Rerun != nil && report.Rerun.unchecked != (ident.Job{})
	return report, replayed, nil
}

// failedEarlier fails a job for the fault of a run before it, since the job's charges rest on that run's.
func failedEarlier(bundle *Bundle, known Known, earlier *Report) (*Report, *run, error) {
	report := newReport(bundle)
	_, err := report.checkAllProofs(bundle, known)
	if err == nil {
		err = violation(earlier.Violation.Rule, "in the earlier run %v, %v", earlier.Job, earlier.Violation)
	}
	return report, nil, report.conclude(err)
}

func newReport(bundle *Bundle) *Report {
	rehearsed := bundle.isRehearsed()
	report := &Report{Cluster: bundle.signerIf(rehearsed), Rehearsed: rehearsed, FormerSeed: bundle.hasFormerSeed(), Manifest: sha256.Sum256(bundle.Manifest)}
	for _, slice := range bundle.slices() {
		report.Records += len(slice.Records)
	}
	return report
}

// A Rule is one of the things that an audit checks.
type Rule string

// The rules. Their names appear in reports.
const (
	Signature    Rule = "signature"
	History      Rule = "history"
	Manifest     Rule = "manifest"
	Seed         Rule = "seed"
	Draws        Rule = "draws"
	Cap          Rule = "cap"
	Readers      Rule = "readers"
	Independence Rule = "independence"
	Procedure    Rule = "procedure"
	Results      Rule = "results"
)

// A Violation is the first place at which the record breaks a rule.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Problem string `json:"problem"`
	// Entry counts the transcript's entries from 1. It is zero if the fault is not in one entry.
	Entry uint64 `json:"entry,omitempty"`
	// Slice likewise counts the job's slices. Problem then has that slice's own numbers for tasks, and its share for the cap.
	Slice int `json:"slice,omitempty"`
}

func violation(rule Rule, format string, args ...any) error {
	return &Violation{Rule: rule, Problem: fmt.Sprintf(format, args...)}
}

func (v *Violation) Error() string {
	text := v.Problem
	if v.Entry > 0 {
		text = fmt.Sprintf("at entry %d, %s", v.Entry, text)
	}
	if v.Slice > 0 {
		text = fmt.Sprintf("in slice %d, %s", v.Slice, text)
	}
	return text
}

// conclude fails the report if err is a violation, and returns any other error.
func (report *Report) conclude(err error) error {
	found, ok := errors.AsType[*Violation](err)
	if !ok {
		return err
	}
	report.Verdict, report.Violation = Failed, found
	return nil
}
