package ledger_test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/escrow"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
)

func TestAnArchivesCopiesOutlastTheReplacementOfEveryLedger(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces three ledgers")
	}
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs})
	r.startFleet()
	job, err := r.runJob()
	check(t, err)
	for i, old := range []string{"3", "2", "1"} {
		check(t, r.join("replace", old).Start())
		r.whole()
		r.await("the old ledger's exit", func() bool { return r.Ledgers[2-i].PID() == 0 })
	}
	check(t, os.RemoveAll(filepath.Join(blobs, "archives", job.ID().String())))
	if results, err := r.results(t.Context(), job); err != nil || len(results) != rigGroups {
		t.Errorf("%d results are left: %v", len(results), err)
	}
}

func TestAHostWhoseNumberHasMovedHandsOverTheLastCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a job on a cluster")
	}
	r, blobs := newRigWithFolder(t)
	r.startFleet()
	job, err := r.runJob()
	check(t, err)
	r.await("an archive", func() bool { return r.status(job).Archived })
	survivor, former := r.Ledgers[0], r.Ledgers[1]
	r.leaveOnly(survivor)
	for _, path := range escrow.SoundFiles(copiesDir(survivor)) { // as when the other two took the copies
		check(t, os.MkdirAll(copiesDir(former), 0o700))
		check(t, os.Rename(path, filepath.Join(copiesDir(former), filepath.Base(path))))
	}
	archives := filepath.Join(blobs, "archives", job.ID().String())
	check(t, os.RemoveAll(archives))
	second, third := r.join("replace", "2"), r.join("replace", "3")
	check(t, errors.Join(second.Start(), third.Start()))
	r.await("both moves", func() bool {
		return !slices.ContainsFunc(r.Health(t.Context()).Nodes, func(n layout.NodeHealth) bool { return n.Error != "" })
	})
	r.checkRefusesToStart(former.Config, "has moved to another host")
	if left := escrow.SoundFiles(copiesDir(former)); len(left) > 0 {
		t.Fatalf("the former host has kept %d copies", len(left))
	}
	r.await("the results", func() bool {
		results, err := r.results(t.Context(), job)
		return err == nil && len(results) == rigGroups
	})
	r.await("the archive to be written back", func() bool { return len(must.Get(filepath.Glob(archives+"/*"))) > 0 })
}

func copiesDir(p *localcluster.Process) string {
	return must.Get(setup.LoadLedger(p.Config)).CopiesDir()
}

// A power cut can keep the names of a store's last blobs, and lose their bytes.
func TestTheLedgersGiveBackWhatTheStoreLostTogetherWithItsMarks(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs jobs on a cluster")
	}
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs})
	r.startFleet()
	job, err := r.runJob()
	check(t, err)
	shown, err := r.results(t.Context(), job)
	check(t, err)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	check(t, os.RemoveAll(filepath.Join(blobs, "marks")))
	for _, folder := range []string{"archives", "logs"} {
		check(t, filepath.WalkDir(filepath.Join(blobs, folder), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				err = os.Truncate(path, 0)
			}
			return err
		}))
	}
	emptied := must.Get(filepath.Glob(filepath.Join(blobs, "archives/sent/*/*/key")))
	r.whileDown(func() {})
	r.checkUnproven(job, time.Now(), markHealed)
	check(t, r.operator.Vouch(t.Context()))
	r.await("the copies and the logs to be written back", func() bool { return must.Get(os.Stat(emptied[0])).Size() > 0 && r.storeHasEveryLog(blobs) })
	if results, err := r.results(t.Context(), job); err != nil || !maps.Equal(results, shown) {
		t.Errorf("%d results are left: %v", len(results), err)
	}
	_, err = r.runJob()
	check(t, err)
}

// A ledger that dies between its write and its copies leaves charges that only the store has.
func TestARerunHasChargesCopiedThatOnlyTheStoreHas(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a job on a cluster")
	}
	r, blobs := newRigWithFolder(t)
	r.startFleet()
	input, err := r.runJob()
	check(t, err)
	charges := r.leaveChargesUncopied(blobs, input, input)
	r.submitRefusedRerun(input)
	if copies := r.copiesOf(charges); len(copies) < 2 {
		t.Fatalf("the rerun relied on charges with the copies %q", copies)
	}
}

func TestADeletedRerunsChargesOutlastTheStoreThatAloneHadThem(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs jobs on a cluster")
	}
	r, blobs := newRigWithFolder(t)
	r.startFleet()
	input, err := r.runJob()
	check(t, err)
	rerun := must.Get(r.customer.Rerun(t.Context(), input, client.RerunOptions{}))
	spent := must.Get(r.customer.Wait(t.Context(), rerun.Job.ID()))
	charges := r.leaveChargesUncopied(blobs, input, rerun.Job)
	check(t, r.customer.Delete(t.Context(), rerun.Job.ID()))
	check(t, os.Remove(charges))
	next, err := r.customer.Rerun(t.Context(), input, client.RerunOptions{Name: "next"})
	check(t, err)
	r.await("the next run to count the deleted one's reads", func() bool { return r.status(next.Job).Reads >= spent.Reads })
}

// leaveChargesUncopied returns the store's file of the latest run's charges.
func (r *rig) leaveChargesUncopied(blobs string, input, latest *client.Job) string {
	r.await("an archive", func() bool { return r.status(latest).Archived })
	r.submitRefusedRerun(input)
	charges := filepath.Join(blobs, archive.ChargesOf(input.ID(), latest.ID()).Key)
	for _, path := range r.copiesOf(charges) {
		check(r.t, os.Remove(path))
	}
	return charges
}

// submitRefusedRerun gets as far as the directory, which is after the charges are written.
func (r *rig) submitRefusedRerun(input *client.Job) {
	status, secret := r.status(input), api.NewSecret()
	prepared := must.Get(api.Prepare.Call(r.t.Context(), r.customer.Caller(), api.PrepareRequest{Secret: secret}))
	manifest := pack.Manifest{Job: prepared.Job, Terms: status.Terms, Incarnation: prepared.Incarnation, Rerun: &pack.Source{Job: input.ID(), Manifest: status.Manifest}}
	manifest.Terms.Cap++
	data, hash, err := manifest.Encode()
	check(r.t, err)
	r.putBlob(0, prepared.Ticket, pack.Manifests.Key(prepared.Job, hash), data)
	if _, err = api.Submit.Call(r.t.Context(), r.customer.Caller(), api.SubmitRequest{Secret: secret, Manifest: hash, Input: r.secretOf(input)}); err == nil {
		r.t.Fatal("a rerun with a wider cap was taken")
	}
}

// copiesOf returns the ledgers' files that hold a file of the store.
func (r *rig) copiesOf(stored string) (copies []string) {
	content := must.Get(os.ReadFile(stored))
	for _, p := range r.Ledgers {
		check(r.t, filepath.WalkDir(strings.TrimSuffix(p.Config, "config.json"), func(path string, _ fs.DirEntry, _ error) error {
			if held, _ := os.ReadFile(path); bytes.Contains(held, content) {
				copies = append(copies, path)
			}
			return nil
		}))
	}
	return copies
}
