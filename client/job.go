package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/worker/function"
)

// What a job's folder holds.
const (
	recordFile  = "job.json"
	outlineFile = "outline"
	moduleFile  = "module.wasm"
	dataFile    = "data"
	lockFile    = "lock"
	partsDir    = "parts"
	spoolDir    = "spool"

	recordFormat  = "capline-job"
	recordVersion = 2
	// unshuffledVersion is that of a folder whose groups have the same numbers in the input and at the cluster.
	unshuffledVersion = 1
)

// A Job is the customer's own side of a job: a folder with its secret and its documents' IDs.
// It is safe for concurrent use, but only one Seal or Submit may work on a folder at a time.
type Job struct {
	dir    string
	id     JobID
	record jobRecord
	// input and completes are the jobs that a rerun's record names.
	input, completes *Job

	shuffleOnce sync.Once
	places      []uint32
	checkedData atomic.Pointer[Data]

	// mu guards course, which only the holder of the folder's lock changes.
	mu     sync.Mutex
	course jobCourse
	// clear has jobs that are known to share no document with this one.
	clear []JobID
}

// A jobRecord is what never changes about a job.
type jobRecord struct {
	Format      string     `json:"format"`
	Version     int        `json:"version"`
	ID          JobID      `json:"id"`
	Secret      api.Secret `json:"secret"`
	Nonce       ident.Hash `json:"nonce"`
	Name        string     `json:"name,omitempty"`
	Terms       Terms      `json:"terms"`
	Fingerprint ident.Hash `json:"input_fingerprint,omitzero"`
	DiscardIDs  bool       `json:"discard_ids,omitempty"`
	FreshBudget bool       `json:"fresh_budget,omitempty"`
	// Listed is unset for a job that an earlier release made.
	Listed bool `json:"listed,omitempty"`
	// A rerun has its documents from Input, and the results that it leaves out from the job that it Completes.
	Input     JobID `json:"input,omitzero"`
	Completes JobID `json:"completes,omitzero"`
}

// A jobCourse is how far a job's submission has come.
type jobCourse struct {
	// Incarnation is the cluster's when the job was first offered to it. No other cluster, and no restored copy
	// of this one, is offered the same secret, since that would open a second budget for the same keys.
	Incarnation ident.Hash `json:"incarnation,omitzero"`
	// Manifests are the hashes of those offered to the cluster. Only a folder of the first version may have several.
	Manifests []ident.Hash `json:"manifests,omitempty"`
	// Settled tells that the job was uploaded in full, or never can be.
	Settled bool `json:"settled,omitempty"`
}

type storedJob struct {
	jobRecord
	jobCourse
}

// NewJob makes a job's secret and saves it, durably and for this user alone, in a new folder under root
// that is named by the job's ID. It does not read the input.
func NewJob(root string, in Input, options JobOptions) (*Job, error) {
	terms, err := options.Terms(in.Groups)
	if err != nil {
		return nil, err
	}
	record := jobRecord{Name: options.Name, Terms: terms, Fingerprint: in.Fingerprint, DiscardIDs: options.DiscardIDs, FreshBudget: options.FreshBudget, Listed: true}
	return newJob(root, record, options.Module, options.Data, nil)
}

// newJob gives a record its secrets, and saves it. A rerun names the run before it.
func newJob(root string, record jobRecord, module []byte, data Data, before *Job) (*Job, error) {
	secret := keys.NewJobSecret()
	record.Format, record.Version = recordFormat, recordVersion
	record.ID, record.Secret, record.Nonce = secret.ID(), api.Secret(secret), ident.Hash(api.NewSecret())
	j := &Job{dir: filepath.Join(root, record.ID.String()), id: record.ID, record: record}
	if len(module) > 0 {
		if err := safefile.Write(j.path(moduleFile), module); err != nil {
			return nil, fmt.Errorf("saving the job's module: %w", err)
		}
	}
	if err := j.keepData(data, before); err != nil {
		return nil, errors.Join(fmt.Errorf("saving the job's data: %w", err), os.RemoveAll(j.dir))
	}
	if err := j.save(jobCourse{}); err != nil {
		return nil, err
	}
	return j, j.openEarlierRuns()
}

// OpenJob reads a folder that NewJob or [Client.Rerun] made, wherever it has been moved to.
func OpenJob(dir string) (*Job, error) {
	path := filepath.Join(dir, recordFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, api.Errorf(NotFound, "%s does not hold the job's secret, without which its results cannot be opened: copy the job's folder from the machine that submitted it", dir)
	} else if err != nil {
		return nil, err
	}
	var stored storedJob
	err = json.Unmarshal(data, &stored)
	if stored.Format == recordFormat && stored.Version != recordVersion && stored.Version != unshuffledVersion {
		return nil, api.Errorf(Invalid, "%s is in format version %d, and this capline reads version %d: upgrade it", path, stored.Version, recordVersion)
	}
	if err != nil || stored.Format != recordFormat || keys.JobSecret(stored.Secret).ID() != stored.ID || stored.Terms.Validate() != nil {
		return nil, damagedFile(path)
	}
	j := &Job{dir: dir, id: stored.ID, record: stored.jobRecord, course: stored.jobCourse}
	if err := j.openEarlierRuns(); err != nil {
		return nil, err
	}
	return j, nil
}

func damagedFile(path string) error {
	return api.Errorf(Damaged, "%s is damaged: restore the job's folder from a backup", path)
}

// FindUnsubmitted returns a job under root that was made for the same input and options and whose submission
// was interrupted, or nil. Only an input with a Fingerprint is ever found.
func FindUnsubmitted(root string, in Input, options JobOptions) (*Job, error) {
	terms, err := options.Terms(in.Groups)
	if err != nil || in.Fingerprint == [32]byte{} {
		return nil, err
	}
	for j, err := range jobsUnder(root) {
		if err != nil || !j.course.Settled && j.record.Fingerprint == in.Fingerprint && j.record.Terms == terms &&
			j.record.Name == options.Name && j.record.DiscardIDs == options.DiscardIDs && (j.Offered() || j.record.FreshBudget == options.FreshBudget) {
			return j, err
		}
	}
	return nil, nil
}

func jobsUnder(root string) iter.Seq2[*Job, error] {
	return func(yield func(*Job, error) bool) {
		entries, err := os.ReadDir(root)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(nil, err)
			return
		}
		for _, entry := range entries {
			// A folder that cannot be read is some other job's trouble.
			if j, err := OpenJob(filepath.Join(root, entry.Name())); err == nil && !yield(j, nil) {
				return
			}
		}
	}
}

// ID names the job at the cluster.
func (j *Job) ID() JobID { return j.id }

// Dir is the job's folder.
func (j *Job) Dir() string { return j.dir }

// Terms are what the job asks of the cluster.
func (j *Job) Terms() Terms { return j.record.Terms }

// Manifests returns the hash of each manifest that was offered for the job. An honest cluster runs one of them.
func (j *Job) Manifests() []Hash {
	return j.courseSoFar().Manifests
}

func (j *Job) courseSoFar() jobCourse {
	j.mu.Lock()
	defer j.mu.Unlock()
	course := j.course
	course.Manifests = slices.Clone(course.Manifests)
	return course
}

func (j *Job) setCourse(course jobCourse) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.course = course
}

// lock keeps any other Seal or Submit, in any process, out of the folder, and catches up with the last one.
func (j *Job) lock() (unlock func(), err error) {
	file := flock.New(j.path(lockFile))
	if locked, err := file.TryLock(); err != nil {
		return nil, fmt.Errorf("locking the job's folder: %w", err)
	} else if !locked {
		return nil, api.Errorf(Conflict, "job %s is being submitted already: wait for that to end, or stop it and try again", j.id)
	}
	unlock = func() { _ = file.Close() }
	saved, err := OpenJob(j.dir)
	if err != nil {
		unlock()
		return nil, err
	}
	j.setCourse(saved.course)
	return unlock, nil
}

func (j *Job) String() string { return "job " + j.id.String() }

func (j *Job) path(names ...string) string {
	return filepath.Join(append([]string{j.dir}, names...)...)
}

func (j *Job) keys() *keys.Job {
	return keys.JobSecret(j.record.Secret).RerunKeys(keys.JobSecret(j.Input().record.Secret))
}

func (j *Job) save(course jobCourse) error {
	data, err := json.MarshalIndent(storedJob{j.record, course}, "", "  ")
	if err == nil {
		err = safefile.Write(j.path(recordFile), append(data, '\n'))
	}
	if err != nil {
		return fmt.Errorf("saving the job's secret: %w", err)
	}
	j.setCourse(course)
	return nil
}

// module returns the WASI module that the job's terms pin.
func (j *Job) module(context.Context) ([]byte, error) {
	wasm, err := os.ReadFile(j.path(moduleFile))
	if err == nil && function.ModuleSpec(wasm).Module != j.record.Terms.Function.Module {
		return nil, damagedFile(j.path(moduleFile))
	}
	return wasm, err
}
