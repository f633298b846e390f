package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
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
	rollFile    = "roll"
	lockFile    = "lock"
	partsDir    = "parts"
	spoolDir    = "spool"

	recordFormat  = "capline-job"
	recordVersion = 3
	// uncheckedVersion is the last whose record may have no checksum, and whose course does not say what the folder should hold.
	uncheckedVersion = 2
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
	SendKept    []JobID    `json:"send_kept,omitempty"`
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
	// Account stands for the customer and the cluster that it was offered to, and Opened tells that they took it.
	Account ident.Hash `json:"account,omitzero"`
	Opened  bool       `json:"opened,omitempty"`
	// Settled tells that the job was uploaded in full, or was turned away. It only spares a search the asking.
	Settled bool `json:"settled,omitempty"`
	// Kept counts the groups that are never sent, and Rolled tells that the job has a roll. Without those files the folder is not whole.
	Kept   int  `json:"kept_groups,omitempty"`
	Rolled bool `json:"rolled,omitempty"`
}

type storedJob struct {
	jobRecord
	jobCourse
	// Checksum comes last, and covers all before it.
	Checksum string `json:"checksum"`
}

// checksumOf leaves out the white space, which an editor or a copy between systems may change.
func checksumOf(record []byte) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, record) // The caller has read or written it as JSON.
	covered, _, _ := bytes.Cut(compact.Bytes(), []byte(`,"checksum":`))
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(covered))
}

func (s *storedJob) isSound(data []byte) bool {
	return s.Format == recordFormat && keys.JobSecret(s.Secret).ID() == s.ID && s.Terms.Validate() == nil &&
		(s.Checksum == checksumOf(data) || s.Checksum == "" && s.Version <= uncheckedVersion)
}

// NewJob makes a job's secret and saves it, durably and for this user alone, in a new folder under root
// that is named by the job's ID. It does not read the input.
func NewJob(root string, in Input, options JobOptions) (*Job, error) {
	terms, err := options.Terms(in.Groups)
	if err != nil {
		return nil, err
	}
	record := jobRecord{Name: options.Name, Terms: terms, Fingerprint: in.Fingerprint, DiscardIDs: options.DiscardIDs, FreshBudget: options.FreshBudget, SendKept: options.SendKept, Listed: true}
	var course jobCourse
	if in.Scanned != nil {
		course.Kept, course.Rolled = in.Scanned.Kept.Groups, true
	}
	return newJob(root, record, course, options.Module, options.Data, nil)
}

// newJob gives a record its secrets, and saves it. A rerun names the run before it.
func newJob(root string, record jobRecord, course jobCourse, module []byte, data Data, before *Job) (*Job, error) {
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
	if err := j.save(course); err != nil {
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
	if stored.Format == recordFormat && (stored.Version > recordVersion || stored.Version < unshuffledVersion) {
		return nil, api.Errorf(Invalid, "%s is in format version %d, and this capline reads version %d: upgrade it", path, stored.Version, recordVersion)
	}
	if err != nil || !stored.isSound(data) {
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
func FindUnsubmitted(root string, in Input, options JobOptions) (found *Job, _ error) {
	terms, err := options.Terms(in.Groups)
	if err != nil || in.Fingerprint == [32]byte{} {
		return nil, err
	}
	for j, err := range jobsUnder(root) {
		if err != nil {
			return nil, err
		}
		r := &j.record
		switch {
		case j.course.Settled || r.Fingerprint != in.Fingerprint || r.Terms != terms || r.Name != options.Name || r.DiscardIDs != options.DiscardIDs:
		case j.course.Opened:
			return j, nil
		// One that has yet to open goes by its own word on the budget.
		case r.FreshBudget == options.FreshBudget && slices.Equal(r.SendKept, options.SendKept):
			if found == nil || j.Offered() {
				found = j
			}
		}
	}
	return found, nil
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
	stored := storedJob{jobRecord: j.record, jobCourse: course}
	data, err := json.Marshal(stored)
	if err == nil {
		stored.Checksum = checksumOf(data)
		data, err = json.MarshalIndent(stored, "", "  ")
	}
	if err == nil {
		err = safefile.Write(j.path(recordFile), append(data, '\n'))
	}
	if err != nil {
		return fmt.Errorf("saving the job's secret: %w", err)
	}
	j.setCourse(course)
	return nil
}

// update changes the job's course, and saves it. The folder must be locked.
func (j *Job) update(change func(*jobCourse)) error {
	course := j.courseSoFar()
	change(&course)
	return j.save(course)
}

// module returns the WASI module that the job's terms pin.
func (j *Job) module(context.Context) ([]byte, error) {
	wasm, err := os.ReadFile(j.path(moduleFile))
	if err == nil && function.ModuleSpec(wasm).Module != j.record.Terms.Function.Module {
		return nil, damagedFile(j.path(moduleFile))
	}
	return wasm, err
}
