package edgetest

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"capline/internal/base/must"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// A Job is uploaded input, and what the ledger has seen of it. The ledger's lock guards what changes.
type Job struct {
	ID       ident.Job
	Function spec.Spec
	// Hand is the most tasks that are dealt at once. Set it before Ledger.Open.
	Hand int

	cluster  *Cluster
	keys     *keys.Job
	manifest ident.Hash
	groups   uint32
	docBytes int

	dealt   uint32
	reports map[ident.Task]exchange.Report
}

// Upload stores a job of groups that each hold one document. With no module it runs the built-in function.
func (c *Cluster) Upload(groups uint32, docBytes int, module []byte) *Job {
	secret := keys.NewJobSecret()
	j := &Job{ID: secret.ID(), Hand: 4, cluster: c, keys: secret.Keys(), groups: groups, docBytes: docBytes}
	j.reports = map[ident.Task]exchange.Report{}
	if module != nil {
		j.Function = function.ModuleSpec(module)
		c.put(pack.Modules.Key(j.ID, ident.Hash(j.Function.Module)), module)
	}
	manifest := pack.Manifest{Job: j.ID, Terms: job.Terms{Groups: groups, Cap: groups, Checks: 1, Weight: 1, Function: j.Function}}
	perPack := uint32(max(1, 4<<20/(docBytes+100)))
	for first := uint32(0); first < groups; first += perPack {
		count := min(perPack, groups-first)
		data := pack.Build(nil, j.ID, first, count, func(dst []byte, group uint32) []byte {
			return j.keys.SealGroup(dst, group, must.Get(function.AppendGroup(nil, j.Documents(group))))
		})
		ref := pack.Ref{Hash: sha256.Sum256(data), Size: uint32(len(data)), Groups: count}
		c.put(pack.Packs.Key(j.ID, ref.Hash), data)
		manifest.Packs = append(manifest.Packs, ref)
	}
	encoded, hash, err := manifest.Encode()
	j.manifest = must.Get(hash, err)
	c.put(pack.Manifests.Key(j.ID, hash), encoded)
	return j
}

// Documents returns a group's plaintext.
func (j *Job) Documents(group uint32) [][]byte {
	words := fmt.Appendf(nil, "document %d ", group)
	return [][]byte{bytes.Repeat(words, j.docBytes/len(words)+1)[:j.docBytes]}
}

// Dealt is how many groups have been drawn. A hand that is sent again does not count twice.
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
		if !j.keys.Genuine(task.Index(), report.Witness) {
			t.Fatalf("%v was reported with a false witness", task)
		}
	}
}
