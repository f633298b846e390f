// Package jobdir is the only writer of a job's folder, which holds the job's secret, its documents' IDs and its function.
// It seals an input into packs, and saves its record of each pack before the pack can leave the machine.
package jobdir

import (
	"bytes"
	"cmp"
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

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// What a job's folder holds.
const (
	RecordFile  = "job.json"
	OutlineFile = "outline"
	moduleFile  = "module.wasm"
	dataFile    = "data"
	rollFile    = "roll"
	lockFile    = "lock"
	PartsDir    = "parts"
	SpoolDir    = "spool"

	recordFormat = "capline-job"
	// RecordVersion is that of a job which may be in slices, and whose folder says in which form it has its mail.
	// Earlier releases wrote 3, or 4 for a job that says who may read it.
	RecordVersion = 5
	// UncheckedVersion is the last whose record may have no checksum, and whose course does not say what the folder should hold.
	UncheckedVersion = 2
	// UnshuffledVersion is that of a folder whose groups have the same numbers in the input and at the cluster.
	UnshuffledVersion = 1
)

// A Job is the customer's own side of a job: a folder with its secret and its documents' IDs.
// It is safe for concurrent use, but only one Seal or Submit may work on a folder at a time.
type Job struct {
	dir    string
	id     ident.Job
	record Record
	// input and completes are the jobs that a rerun's record names.
	input, completes *Job

	shuffleOnce sync.Once
	places      []uint32
	checkedData atomic.Pointer[function.DataFile]

	// mu guards course, which only the holder of the folder's lock changes.
	mu     sync.Mutex
	course Course
}

// A Record is what never changes about a job.
type Record struct {
	Format       string      `json:"format"`
	Version      int         `json:"version"`
	ID           ident.Job   `json:"id"`
	Secret       api.Secret  `json:"secret"`
	Nonce        ident.Hash  `json:"nonce"`
	Name         string      `json:"name,omitempty"`
	Terms        job.Terms   `json:"terms"`
	Fingerprint  ident.Hash  `json:"input_fingerprint,omitzero"`
	DiscardIDs   bool        `json:"discard_ids,omitempty"`
	FreshBudget  bool        `json:"fresh_budget,omitempty"`
	SendKept     []ident.Job `json:"send_kept,omitempty"`
	OtherMatters []ident.Job `json:"other_matters,omitempty"`
	WiderReaders bool        `json:"wider_readers,omitempty"`
	NoFamilies   bool        `json:"no_families,omitempty"`
	// Params are the function's parameters.
	Params []byte `json:"params,omitempty"`
	// Listed is unset for a job that an earlier release made.
	Listed bool `json:"listed,omitempty"`
	// A rerun has its documents from Input, and the results that it leaves out from the job that it Completes.
	Input     ident.Job `json:"input,omitzero"`
	Completes ident.Job `json:"completes,omitzero"`
}

type storedJob struct {
	Record
	Course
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
	return s.Format == recordFormat && keys.JobSecret(s.Secret).ID() == s.ID && s.Terms.Validate() == nil && checkCut(s.Terms, s.Cut) == nil &&
		(s.Checksum == checksumOf(data) || s.Checksum == "" && s.Version <= UncheckedVersion)
}

func (s storedJob) encode() ([]byte, error) {
	s.Checksum = ""
	data, err := json.Marshal(s)
	if err == nil {
		s.Checksum = checksumOf(data)
		data, err = json.MarshalIndent(s, "", "  ")
	}
	return append(data, '\n'), err
}

func decodeRecord(path string, data []byte) (stored storedJob, _ error) {
	err := json.Unmarshal(data, &stored)
	if stored.Format == recordFormat && (stored.Version > RecordVersion || stored.Version < UnshuffledVersion) {
		return stored, api.Errorf(api.Invalid, "%s is in format version %d, and this capline reads version %d: upgrade it", path, stored.Version, RecordVersion)
	}
	if err != nil || !stored.isSound(data) {
		return stored, damagedFile(path)
	}
	return stored, nil
}

// NewJob makes a job's secret and saves it, durably and for this user alone, in a new folder under root
// that is named by the job's ID. It does not read the input.
func NewJob(root string, in Input, options Options) (*Job, error) {
	if in.Groups == 0 && in.Scanned == nil { // Only the command's job may send nothing, since it then has rows of its own.
		return nil, api.Errorf(api.Invalid, "the job has no documents")
	}
	terms, err := options.Terms(in.Groups)
	if err != nil {
		return nil, err
	}
	record := Record{Name: options.Name, Terms: terms, Params: options.Params, Fingerprint: in.Fingerprint, DiscardIDs: options.DiscardIDs, FreshBudget: options.FreshBudget, SendKept: options.SendKept, Listed: true}
	record.WiderReaders, record.NoFamilies = options.WiderReaders, options.NoFamilies
	record.OtherMatters = options.OtherMatters
	var course Course
	if in.Scanned != nil {
		course.Kept, course.Rolled = in.Scanned.Kept.Groups, true
		if terms.Function.Needs&spec.Fits != 0 {
			record.Terms.Function = terms.Function.ForGroupsOf(int(SizesOf(in.Scanned.Sent).Most(1).Documents))
		}
	}
	return newJob(root, record, course, options.Module, options.Data, nil)
}

// NewRerun makes the folder of the run that follows a job, beside the job's own.
func (j *Job) NewRerun(record Record, module []byte, data function.DataFile) (*Job, error) {
	return newJob(filepath.Dir(j.dir), record, Course{}, module, data, j)
}

// newJob gives a record its secrets, and saves it. A rerun names the run before it.
func newJob(root string, record Record, course Course, module []byte, data function.DataFile, before *Job) (*Job, error) {
	secret := keys.NewJobSecret()
	record.Format, record.Version = recordFormat, RecordVersion
	record.ID, record.Secret, record.Nonce = secret.ID(), api.Secret(secret), ident.Hash(api.NewSecret())
	j := &Job{dir: filepath.Join(root, record.ID.String()), id: record.ID, record: record}
	j.record.Terms = cmp.Or(before, j).WithParams(record.Terms, record.Params)
	if len(module) > 0 {
		if err := safefile.Write(j.Path(moduleFile), module); err != nil {
			return nil, fmt.Errorf("saving the job's module: %w", err)
		}
	}
	if err := j.Code().keepData(data, before); err != nil {
		return nil, errors.Join(fmt.Errorf("saving the job's data: %w", err), os.RemoveAll(j.dir))
	}
	if err := j.Save(course); err != nil {
		return nil, err
	}
	return j, j.openEarlierRuns()
}

// OpenJob reads a folder that NewJob or Rerun made, wherever it has been moved to.
func OpenJob(dir string) (*Job, error) {
	path := filepath.Join(dir, RecordFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, api.Errorf(api.NotFound, "%s does not hold the job's secret, without which its results cannot be opened: copy the job's folder from the machine that submitted it, "+
			"or, if the job is deposited, log in with what `capline login --share` prints there", dir)
	} else if err != nil {
		return nil, err
	}
	stored, err := decodeRecord(path, data)
	if err != nil {
		return nil, err
	}
	j := &Job{dir: dir, id: stored.ID, record: stored.Record, course: stored.Course}
	if err := j.openEarlierRuns(); err != nil {
		return nil, err
	}
	return j, nil
}

// OpenUnder reads the folder that is named for a job.
func OpenUnder(root string, id ident.Job) (*Job, error) {
	j, err := OpenJob(filepath.Join(root, id.String()))
	if err == nil && j.id != id {
		return nil, fmt.Errorf("%s holds the secret of %s: give the folder its own name back", j.dir, j)
	}
	return j, err
}

func damagedFile(path string) error {
	return api.Errorf(api.Damaged, "%s is damaged: restore the job's folder from a backup", path)
}

// FindUnsubmitted returns a job under root that was made for the same input and options and whose submission
// was interrupted, or nil. Only an input with a Fingerprint is ever found.
func FindUnsubmitted(root string, in Input, options Options) (found *Job, _ error) {
	terms, err := options.Terms(in.Groups)
	if err != nil || in.Fingerprint == [32]byte{} {
		return nil, err
	}
	for j, err := range Under(root) {
		if err != nil {
			return nil, err
		}
		r := &j.record
		switch {
		case j.course.Settled || r.Fingerprint != in.Fingerprint || !Meets(r.Terms, j.WithParams(terms, options.Params), options.NoCombine) || r.Name != options.Name || r.DiscardIDs != options.DiscardIDs:
		case j.course.Opened:
			return j, nil
		// One that has yet to open goes by its own word on the budget.
		case r.FreshBudget == options.FreshBudget && r.WiderReaders == options.WiderReaders && slices.Equal(r.SendKept, options.SendKept) && slices.Equal(r.OtherMatters, options.OtherMatters):
			if found == nil || j.Offered() {
				found = j
			}
		}
	}
	return found, nil
}

// Under yields the jobs whose folders can be read.
func Under(root string) iter.Seq2[*Job, error] {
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
func (j *Job) ID() ident.Job { return j.id }

// Dir is the job's folder.
func (j *Job) Dir() string { return j.dir }

// Record must not be changed.
func (j *Job) Record() *Record { return &j.record }

// Completes returns the job that has the results which a rerun leaves out, or nil.
func (j *Job) Completes() *Job { return j.completes }

// IsShuffled is false for a job of the first release, which takes no more of an upload.
func (j *Job) IsShuffled() bool { return j.record.Version > UnshuffledVersion }

// Terms are what the job asks of the cluster.
func (j *Job) Terms() job.Terms { return j.record.Terms }

// WithParams completes the terms of any run of the job's input, whose secret keys the digest of their parameters.
func (j *Job) WithParams(terms job.Terms, params []byte) job.Terms {
	terms.Params = j.Keys().Whole().Params(params)
	return terms
}

func (j *Job) String() string { return "job " + j.id.String() }

// Path names a file of the folder.
func (j *Job) Path(names ...string) string {
	return filepath.Join(append([]string{j.dir}, names...)...)
}

// Save writes the record with a course. The folder must be locked.
func (j *Job) Save(course Course) error {
	data, err := storedJob{Record: j.record, Course: course}.encode()
	if err == nil {
		err = safefile.Write(j.Path(RecordFile), data)
	}
	if err != nil {
		return fmt.Errorf("saving the job's secret: %w", err)
	}
	j.setCourse(course)
	return nil
}

// Input returns the job that uploaded this one's documents, which is itself unless it is a rerun.
func (j *Job) Input() *Job { return cmp.Or(j.input, j) }

// EarlierRuns names the jobs whose folders must be beside one that is a rerun's. It names none for a folder that cannot be read.
func EarlierRuns(dir string) []ident.Job {
	data, _ := os.ReadFile(filepath.Join(dir, RecordFile)) // OpenJob reports it.
	stored, err := decodeRecord(dir, data)
	return slices.DeleteFunc(slices.Compact([]ident.Job{stored.Input, stored.Completes}), func(id ident.Job) bool { return err != nil || id == ident.Job{} })
}

// openEarlierRuns opens the folders that a rerun needs.
func (j *Job) openEarlierRuns() (err error) {
	beside := func(id ident.Job) (*Job, error) {
		if id == (ident.Job{}) {
			return nil, nil
		}
		dir := filepath.Join(filepath.Dir(j.dir), id.String())
		if _, err := os.Stat(dir); err != nil {
			return nil, api.Errorf(api.NotFound, "%s is a rerun, and needs the folder %s beside its own: copy that from the machine that submitted it", j, dir)
		}
		return OpenJob(dir)
	}
	j.input, err = beside(j.record.Input)
	if err == nil {
		j.completes, err = beside(j.record.Completes)
	}
	return err
}
