package edgetest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"capline/internal/base/must"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/function"
)

// A Job is uploaded input, and what the ledger has seen of it. The ledger's lock guards what changes.
type Job struct {
	ID       ident.Job
	Function spec.Spec
	// Held is the most tasks that a machine may hold, and Prompt what replies say. Set them before Ledger.Open.
	Held   int
	Prompt bool
	// Rank is that of its data.
	Rank wire.Rank

	cluster   *Cluster
	keys      *keys.Job
	manifest  ident.Hash
	groups    uint32
	documents func(group uint32) [][]byte

	hasData bool
	dealt   uint32
	reports map[ident.Task]exchange.Report
}

// Upload stores a job of groups that each hold one document. With no module it runs the built-in function.
func (c *Cluster) Upload(groups uint32, docBytes int, module []byte) *Job {
	return c.UploadDocuments(groups, module, func(group uint32) []byte { return Noise(group, docBytes) })
}

// Noise returns a document that does not compress.
func Noise(seed uint32, size int) []byte {
	document := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(document) // It never fails.
	return document
}

// UploadDocuments is Upload for a test that chooses each group's document.
func (c *Cluster) UploadDocuments(groups uint32, module []byte, document func(group uint32) []byte) *Job {
	return c.UploadGroups(groups, module, func(group uint32) [][]byte { return [][]byte{document(group)} })
}

// UploadGroups is UploadDocuments for groups of any number of documents.
func (c *Cluster) UploadGroups(groups uint32, module []byte, documents func(group uint32) [][]byte) *Job {
	secret := keys.NewJobSecret()
	j := &Job{ID: secret.ID(), Held: 4, cluster: c, keys: secret.Keys(), groups: groups, documents: documents}
	j.reports = map[ident.Task]exchange.Report{}
	if module != nil {
		j.Function = function.ModuleSpec(module)
		c.put(pack.Modules.Key(j.ID, ident.Hash(j.Function.Module)), module)
	}
	j.Function.Format = spec.Current
	terms := job.Terms{Groups: groups, Documents: uint64(groups), Cap: groups, Checks: 1, Weight: 1, Function: j.Function}
	manifest := pack.Manifest{Job: j.ID, Terms: terms}
	perPack := uint32(max(1, 4<<20/(len(slices.Concat(documents(0)...))+200)))
	for first := uint32(0); first < groups; first += perPack {
		count := min(perPack, groups-first)
		data := pack.Build(nil, j.ID, first, count, func(dst []byte, group uint32) []byte {
			return j.keys.SealGroup(dst, group, 1, must.Get(function.AppendGroup(nil, j.Documents(group))))
		})
		manifest.Packs = append(manifest.Packs, pack.Ref{Size: uint32(len(data)), Groups: count})
		c.put(manifest.PackKey(len(manifest.Packs)-1, pack.Layout{Job: j.ID, First: first}), data)
	}
	encoded, hash, err := manifest.Encode()
	j.manifest = must.Get(hash, err)
	c.put(pack.Manifests.Key(j.ID, hash), encoded)
	return j
}

// AddData stores the job's copy of some data, which a machine must then have before it is dealt to. Call it before Ledger.Open.
func (j *Job) AddData(content []byte) {
	data, index, err := pack.IndexData(bytes.NewReader(content))
	j.Function.Data, j.hasData = must.Get(data, err), true
	j.cluster.put(pack.DataIndexes.Key(j.ID, ident.Hash(data.Index)), index.Encode())
	for number, hash := range index {
		offset, size := data.Part(number)
		j.cluster.put(pack.DataParts.Key(j.ID, hash), content[offset:][:size])
	}
}

// MistakeSecret has the ledger deal keys that do not open the job's groups.
func (j *Job) MistakeSecret() { j.keys = keys.NewJobSecret().Keys() }

// Documents returns a group's plaintext.
func (j *Job) Documents(group uint32) [][]byte { return j.documents(group) }

// Dealt is how many groups have been drawn. A task that is sent again does not count twice.
func (j *Job) Dealt() int {
	defer j.cluster.Ledger.lock()()
	return int(j.dealt)
}

// Reported counts the reports that have this failure.
func (j *Job) Reported(failure exchange.Failure) (count int) {
	defer j.cluster.Ledger.lock()()
	for _, report := range j.reports {
		if report.Failure == failure {
			count++
		}
	}
	return count
}

// AwaitResults waits for a result for every group, and checks each against the function run here.
func (j *Job) AwaitResults(program function.Function) {
	t := j.cluster.t
	t.Helper()
	j.cluster.Await("every group has a result", func() bool { return j.Reported(exchange.NoFailure) == int(j.groups) })
	defer j.cluster.Ledger.lock()()
	for task, report := range j.reports {
		want := must.Get(program.Run(t.Context(), j.Documents(task.Index())))
		if got, err := j.keys.Result(task).Open(j.ID, task, report.Sealed); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%v has the result %x (%v), want %x", task, got, err, want)
		}
		if !j.keys.Genuine(task.Index(), report.InputEcho) {
			t.Fatalf("%v was reported with a false witness", task)
		}
	}
}
