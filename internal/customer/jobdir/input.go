package jobdir

import (
	"cmp"
	"context"
	"iter"
	"strconv"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// An Input is a job's documents, in groups. One volunteer sees a whole group at a time.
type Input struct {
	// Groups is how many groups All yields.
	Groups int
	// All yields the groups in the same order each time. It may reuse its buffers from one group to the next.
	All iter.Seq2[[]intake.Document, error]
	// Index, if set, is read in place, for the record of sent documents and then for the upload. It needs a Fingerprint.
	// Without it the groups, which are uploaded
	// in a secret order, are first sealed into a scratch file in the job's folder.
	Index Index
	// Fingerprint, if set, identifies the documents, their IDs and their grouping, for FindUnsubmitted.
	Fingerprint [32]byte
	// Scanned is for Capline's own tools.
	Scanned *Scanned
}

// InputOf returns the Input of groups that are in memory.
func InputOf(groups [][]intake.Document) Input {
	return Input{Groups: len(groups), All: func(yield func([]intake.Document, error) bool) {
		for _, group := range groups {
			if !yield(group, nil) {
				return
			}
		}
	}}
}

// Options say how to run a job. Only Cap is required.
type Options struct {
	// Name is a label, which the operator can see.
	Name string
	// Cap is the share of the job's groups that one owner may ever read, such as Percent(0.5).
	Cap Share
	// MergeMargin k deals an owner at most 1/k of the cap, strictly. By default an owner is dealt half the cap,
	// and more only as far as the owners need in order to finish with a tenth to spare.
	MergeMargin uint32
	// Checks is how many further owners must agree with each result. The default is 1.
	Checks uint32
	// NoCombine leaves all the summing up to Summary, which halves how much volunteers read.
	// Without it, volunteers combine the results of a function that has a combine, as the built-in has, or of any with Combine.
	NoCombine, Combine bool
	// Weight is the job's share of the fleet, relative to the customer's other jobs. The default is 1.
	Weight float64
	// Readers, from the cluster's Client.Readers, say which owners may read the job. The zero value admits all.
	Readers job.Readers
	// WiderReaders lets in owners whom an earlier job with some of these documents kept out.
	WiderReaders bool
	// Module is a WASI module to run in place of the built-in classifier.
	Module []byte
	// Data, from OpenData, is the file that the module reads, if it reads one.
	Data function.DataFile
	// Params are the module's parameters, such as a prompt. Every owner who gets a task reads them, so they are not under the cap.
	Params []byte
	// Function sets the classifier's cost, or the module's limits and sizes. Its Module, Data and Format are filled in.
	Function spec.Spec
	// NoFamilies says that a group's documents only share it. Otherwise, if a module without "each" fails on a group,
	// the labels that it then makes one by one are in doubt.
	NoFamilies bool
	// DiscardIDs keeps no document IDs, for a caller that reads results by group.
	DiscardIDs bool
	// FreshBudget sends documents even if they were sent before. Every owner may then read a further share of those.
	FreshBudget bool
	// SendKept are earlier jobs whose kept documents may be sent.
	SendKept []ident.Job
	// OtherMatters are jobs of earlier releases that have other documents under the same IDs, where their lists cannot tell.
	OtherMatters []ident.Job
}

// Terms returns what the options ask of the cluster for a job of so many groups. It loads the module, if there
// is one, to learn the size of its results.
func (o Options) Terms(groups int) (job.Terms, error) {
	switch {
	case groups < 0 || groups > job.MaxGroups:
		return job.Terms{}, api.Errorf(api.Invalid, "the job has %d groups, and the limit is %d: put more documents in a group, or split the job", groups, job.MaxGroups)
	case !(o.Cap.percent > 0 && o.Cap.percent <= 100):
		return job.Terms{}, api.Errorf(api.Invalid, "the cap is %v, but must be above 0 and at most 100%%, such as Percent(0.5)", o.Cap)
	case len(o.Module) > spec.MaxModuleBytes:
		return job.Terms{}, api.Errorf(api.Invalid, "the module has %d bytes, and the limit is %d", len(o.Module), spec.MaxModuleBytes)
	}
	if err := words.CheckName(o.Name); err != nil && o.Name != "" {
		return job.Terms{}, api.Errorf(api.Invalid, "%v", err)
	}
	terms := job.Terms{
		Groups: uint32(groups), MergeMargin: o.MergeMargin, Checks: cmp.Or(o.Checks, 1),
		Weight: cmp.Or(o.Weight, 1), Readers: o.Readers,
	}
	pinned, program, err := o.load()
	if err != nil {
		return job.Terms{}, err
	}
	// For any other function a combine only counts labels, which Summary does from the rows anyway.
	terms.Function, terms.Combine = pinned, !o.NoCombine && (o.Combine || pinned.IsBuiltIn() || program.HasOwnCombine())
	terms.PlaceResults()
	terms.Cap, err = job.CapGroups(o.Cap.Fraction(), terms.Groups)
	if err == nil {
		err = terms.Validate()
	}
	if err != nil {
		return job.Terms{}, api.Errorf(api.Invalid, "%v", err)
	}
	return terms, nil
}

func (o Options) load() (spec.Spec, function.Program, error) {
	pinned, program, err := Function{o.Function, o.Module, o.Data, o.Params}.Pin(context.Background(), nil)
	return pinned.Spec, program, err
}

// A Share is a part of a job, which [Percent] makes. It is no number, because a bare 0.5 could mean half of the
// job or half of one percent, and the wrong one exposes a hundred times as much.
type Share struct{ percent float64 }

// Percent returns the share of so many hundredths: Percent(0.5) is one group in 200.
func Percent(percent float64) Share { return Share{percent} }

// Fraction is the share as a part of 1.
func (s Share) Fraction() float64 { return s.percent / 100 }

func (s Share) String() string { return strconv.FormatFloat(s.percent, 'g', 10, 64) + "%" }

// Meets reports whether a job's own terms are those that are asked for. Earlier releases gave every function
// a combine unless noCombine declined it, and the same request must still find such a job.
func Meets(own, asked job.Terms, noCombine bool) bool {
	asked.Combine = asked.Combine || own.Combine && !noCombine
	own.Function, asked.Function = own.Function.AsAsked(), asked.Function.AsAsked()
	return own == asked
}
