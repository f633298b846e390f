// Package audit checks, from a job's signed transcript alone, that the ledger kept its promises.
//
// It replays the transcript entry by entry. The deck and the encoding are the ledger's own, but the rules are
// written afresh here, so that a mistake in the kernel does not excuse itself. It needs no document, result or key.
package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// Known is what the auditor knows apart from the bundle. Every field is optional.
type Known struct {
	// Cluster is the fingerprint of the keys that must have signed.
	Cluster ident.Hash
	// OrRehearsal also admits a job that only a rehearsal of that cluster ran.
	OrRehearsal bool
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

// A Checkpoint is a signed note, and where it was kept.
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
func verify(ctx context.Context, bundle *Bundle, known Known) (*Report, *replay, error) {
	var before lineage
	var counting *Report // the last run that had its charges
	var runs chain
	for _, run := range known.Runs {
		report, replayed, err := verifyRun(ctx, run, Known{Cluster: bundle.signer()}, before)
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
	report.Gaps = append(runs, report).gaps(sources)
	report.lacksRun = report.mayMissReader() || report.Rerun != nil && report.Rerun.unchecked != (ident.Job{})
	return report, replayed, nil
}

// failedEarlier fails a job for the fault of a run before it, since the job's charges rest on that run's.
func failedEarlier(bundle *Bundle, known Known, earlier *Report) (*Report, *replay, error) {
	report := newReport(bundle)
	_, _, err := report.checkProofs(bundle, known)
	if err == nil {
		err = violation(earlier.Violation.Rule, "in the earlier run %v, %v", earlier.Job, earlier.Violation)
	}
	return report, nil, report.conclude(err)
}

func newReport(bundle *Bundle) *Report {
	rehearsed := bundle.isRehearsed()
	return &Report{Cluster: bundle.signerIf(rehearsed), Rehearsed: rehearsed, Manifest: sha256.Sum256(bundle.Manifest), Records: len(bundle.Records)}
}

func verifyRun(ctx context.Context, bundle *Bundle, known Known, before lineage) (*Report, *replay, error) {
	report := newReport(bundle)
	manifest, seed, err := report.checkProofs(bundle, known)
	if err != nil {
		return report, nil, report.conclude(err)
	}
	r := newReplay(manifest, seed, before)
	if err = r.checkLineage(); err == nil {
		err = r.run(ctx, bundle.Records)
	}
	if err != nil {
		return report, nil, report.conclude(err)
	}
	if report.sumUp(r); report.outcome != nil && report.outcome.Restored {
		report.noteRestored()
	}
	return report, r, nil
}

// checkProofs checks everything but the entries, and returns the job's manifest and seed.
func (report *Report) checkProofs(bundle *Bundle, known Known) (manifest *pack.Manifest, seed ident.Hash, err error) {
	var keys attest.Public
	if err := json.Unmarshal(bundle.Keys, &keys); err != nil {
		return nil, seed, violation(Signature, "the cluster's public keys cannot be read")
	}
	switch report.ClusterPinned = known.Cluster != (ident.Hash{}); {
	case !report.ClusterPinned || known.Cluster == report.Cluster:
	case known.Cluster != api.AttestPin(bundle.Keys):
		return nil, seed, violation(Signature, "the record is signed with the keys %v, and not the expected %v", report.Cluster, known.Cluster)
	case !known.OrRehearsal:
		return nil, seed, violation(Signature, "the job ran only in a rehearsal of a restore, and not in the cluster %v", known.Cluster)
	}
	if manifest, err = report.checkManifest(bundle.Manifest, known); err != nil {
		return nil, seed, err
	}
	covered, err := keys.VerifyCheckpoint(bundle.Checkpoint, report.Job, bundle.Records)
	if err != nil {
		return nil, seed, violation(Signature, "%v", err)
	}
	if covered != len(bundle.Records) {
		return nil, seed, violation(Signature, "the signature covers only %d of the transcript's %d records", covered, len(bundle.Records))
	}
	if report.outcome, err = keys.VerifyOutcome(bundle.Checkpoint); err != nil {
		return nil, seed, violation(Signature, "%v", err)
	} else if report.outcome != nil {
		report.ResultsDigest = report.outcome.Results
	}
	report.Checkpoint = string(bundle.Checkpoint)
	for _, earlier := range known.Earlier {
		if err := report.checkEarlier(keys, earlier.Note, bundle.Records); errors.Is(err, attest.ErrContradicted) {
			return nil, seed, violation(History, "this history does not carry on from the one that the cluster signed in %s: %v", earlier.Source, err)
		} else if err != nil {
			return nil, seed, api.Errorf(api.Invalid, "%s cannot be compared, as it is damaged or belongs to another job: %v", earlier.Source, err)
		}
		report.EarlierCheckpoints++
	}
	if seed, err = keys.VerifySeed(report.Manifest, bundle.Proof); err != nil {
		return nil, seed, violation(Seed, "%v", err)
	}
	return manifest, seed, nil
}

// checkEarlier also holds the cluster to results that it has signed before, even if it signs none now.
func (report *Report) checkEarlier(keys attest.Public, checkpoint []byte, records [][]byte) error {
	if _, err := keys.VerifyCheckpoint(checkpoint, report.Job, records); err != nil {
		return err
	}
	outcome, err := keys.VerifyOutcome(checkpoint)
	if outcome == nil {
		return err
	}
	if report.ResultsDigest = cmp.Or(report.ResultsDigest, outcome.Results); report.ResultsDigest != outcome.Results {
		return fmt.Errorf("%w: it was signed for other results", attest.ErrContradicted)
	}
	return nil
}

func (report *Report) checkManifest(data []byte, known Known) (*pack.Manifest, error) {
	manifest, err := pack.DecodeManifest(data, report.Manifest)
	if err != nil {
		return nil, violation(Manifest, "%v", err)
	}
	report.Job, report.Terms = manifest.Job, manifest.Terms
	if known.Job != (ident.Job{}) && known.Job != manifest.Job {
		return nil, violation(Manifest, "the record is that of job %v, and not of job %v", manifest.Job, known.Job)
	}
	if report.ManifestPinned = len(known.Manifests) > 0; report.ManifestPinned && !slices.Contains(known.Manifests, report.Manifest) {
		return nil, violation(Manifest, "the job ran under the manifest %v, which is not the one that was submitted", report.Manifest)
	}
	return manifest, nil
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
}

func violation(rule Rule, format string, args ...any) error {
	return &Violation{Rule: rule, Problem: fmt.Sprintf(format, args...)}
}

func (v *Violation) Error() string {
	if v.Entry == 0 {
		return v.Problem
	}
	return fmt.Sprintf("at entry %d, %s", v.Entry, v.Problem)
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
