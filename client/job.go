package client

import (
	"context"
	"iter"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/proto/api"
	"capline/internal/worker/function"
)

// What a job is made of.
type (
	// An Input is a job's documents, in groups, and an Index reads those in any order.
	Input = jobdir.Input
	Index = jobdir.Index
	// JobOptions say how to run a job. Only Cap is required.
	JobOptions = jobdir.Options
	// A Share is a part of a job, which [Percent] makes.
	Share = jobdir.Share
	// A Data is a file that a module reads, such as a model's weights. The zero value is none.
	// It is not sealed and not under the cap: the operator and every volunteer can read all of it.
	Data = function.DataFile
	// Progress is how far sealing or uploading has come.
	Progress = jobdir.Progress
	// A Size is an amount of a job's input, and Sizes has each group's.
	Size  = jobdir.Size
	Sizes = jobdir.Sizes
)

// DefaultCap is the command's default. JobOptions has none, and a program that wants this one names it.
var DefaultCap = Percent(0.5)

// Percent returns the share of so many hundredths: Percent(0.5) is one group in 200.
func Percent(percent float64) Share { return jobdir.Percent(percent) }

// InputOf returns the Input of groups that are in memory.
func InputOf(groups [][]Document) Input { return jobdir.InputOf(groups) }

// Extract returns a mail, a web page, a PDF or a file of Office as a person reads it, followed by a document for each attachment.
// A text comes back alone. A function that declares "extracted", as a model's module does, takes these in the file's place: put them in one group, as they are.
// An attachment's ID begins with its parent's, and the label of a document that has no text is [Unreadable]. It is safe for concurrent use.
func Extract(doc Document) []Document { return intake.Extract(doc) }

// Unpack yields each message of a mailbox and each file of a ZIP archive, under the ID that the command gives it. Any other document comes back alone.
// Each is a family of its own, once it has been through [Extract].
func Unpack(doc Document) iter.Seq[Document] { return intake.Unpack(doc) }

// OpenData reads a file of up to 32 GiB, to pin it by its hash. A job keeps a copy of it in its folder.
func OpenData(path string) (Data, error) {
	data, err := function.OpenData(path)
	if err != nil {
		return Data{}, api.Errorf(Invalid, "%v", err)
	}
	return data, nil
}

// A Job is the customer's own side of a job: a folder with its secret and its documents' IDs.
// It is safe for concurrent use, but only one Seal or Submit may work on a folder at a time.
type Job jobdir.Job

func (j *Job) folder() *jobdir.Job { return (*jobdir.Job)(j) }

func asJob(folder *jobdir.Job, err error) (*Job, error) { return (*Job)(folder), err }

// NewJob makes a job's secret and saves it, durably and for this user alone, in a new folder under root
// that is named by the job's ID. It does not read the input.
func NewJob(root string, in Input, options JobOptions) (*Job, error) {
	return asJob(jobdir.NewJob(root, in, options))
}

// OpenJob reads a folder that NewJob or [Client.Rerun] made, wherever it has been moved to.
func OpenJob(dir string) (*Job, error) { return asJob(jobdir.OpenJob(dir)) }

// FindUnsubmitted returns a job under root that was made for the same input and options and whose submission
// was interrupted, or nil. Only an input with a Fingerprint is ever found.
func FindUnsubmitted(root string, in Input, options JobOptions) (*Job, error) {
	return asJob(jobdir.FindUnsubmitted(root, in, options))
}

// ID names the job at the cluster.
func (j *Job) ID() JobID { return j.folder().ID() }

// Dir is the job's folder.
func (j *Job) Dir() string { return j.folder().Dir() }

// Terms are what the job asks of the cluster.
func (j *Job) Terms() Terms { return j.folder().Terms() }

// Name is the one that the job was made with.
func (j *Job) Name() string { return j.folder().Name() }

// IsFor reports whether the job was made for this input, on these terms. An input with no Fingerprint fits none.
func (j *Job) IsFor(in Input, terms Terms) bool {
	return jobdir.Meets(j.Terms(), terms, true) && j.folder().IsFor(in, terms, JobOptions{Params: j.folder().Record().Params})
}

// Manifests returns the hash of each manifest that was offered for the job. An honest cluster runs one of them.
func (j *Job) Manifests() []Hash { return j.folder().Manifests() }

func (j *Job) String() string { return j.folder().String() }

// Offered reports whether a cluster was ever asked to open the job. Until then nobody can have read any of it.
func (j *Job) Offered() bool { return j.folder().Offered() }

// Settled reports whether Submit had nothing left to do when it last ran.
func (j *Job) Settled() bool { return j.folder().Settled() }

// FreshBudget reports whether the job was made to send its documents even if they were sent before.
func (j *Job) FreshBudget() bool { return j.folder().FreshBudget() }

// ModuleFile is the path of the job's copy of its module. A job of the built-in classifier has none.
func (j *Job) ModuleFile() string { return j.folder().Code().ModuleFile() }

// Discard removes the folder of a job that was never offered, so that it never will be.
func (j *Job) Discard() error { return j.folder().Discard() }

// IDs yields the ID of every document that was sealed, and stops after an error.
func (j *Job) IDs() iter.Seq2[string, error] { return j.folder().Contents().IDs() }

// DocumentIDs returns the IDs of the documents in each of the groups that the cluster knows by these numbers,
// such as those that an overrun names.
func (j *Job) DocumentIDs(groups []uint32) (map[uint32][]string, error) {
	return j.folder().Contents().DocumentIDs(groups)
}

// InputGroup returns the place in the input of the group that the cluster knows by this number,
// as in a status, a transcript or a [SealedResult]. A number that the job does not have stays as it is.
func (j *Job) InputGroup(number uint32) uint32 { return j.folder().InputGroup(number) }

// Keep makes groups of documents, given by their IDs, part of the job's results although they are never sent.
// They are Pending until [Client.FinishKept] or [Client.Finish] has run them. It replaces those of an earlier call.
// [Client.Submit] puts them on record, so that no later job sends them. They must be run before that, and cannot change afterwards.
func (j *Job) Keep(groups [][]string) error { return j.folder().Listing().Keep(groups) }

// Seal seals the input into the job's folder, without the cluster, so that Submit needs no input and has only
// to upload. It is optional, and takes as much disk as the compressed input until the job is submitted.
// Call [Client.Cut] first for a job of millions of groups. progress may be nil. It is never called concurrently.
func (j *Job) Seal(ctx context.Context, in Input, progress func(Progress)) error {
	return j.folder().Packer().Seal(ctx, in, progress)
}

// SaveSizes keeps the sizes of the job's groups in its folder.
func (j *Job) SaveSizes(sizes Sizes) error { return j.folder().Contents().SaveSizes(sizes) }

// Sizes returns what SaveSizes kept, or else the documents of each group without their bytes.
func (j *Job) Sizes() (Sizes, error) { return j.folder().Contents().Sizes() }

// SizeOf adds up some groups of the job, which are given by the cluster's numbers. sizes must be the job's.
func (j *Job) SizeOf(sizes Sizes, groups []uint32) Size {
	return j.folder().Contents().SizeOf(sizes, groups)
}

// HasLocalResults reports whether any of the job's groups has been run on this machine.
func (j *Job) HasLocalResults() (bool, error) { return j.folder().Local().HasLocalResults() }

// Input returns the job that uploaded this one's documents, which is itself unless it is a rerun.
func (j *Job) Input() *Job { return (*Job)(j.folder().Input()) }

// Check reads the folder of a job that was uploaded, and returns the first thing that it lacks or that is damaged.
func (j *Job) Check(ctx context.Context) error { return results.CheckFolder(ctx, j.folder()) }
