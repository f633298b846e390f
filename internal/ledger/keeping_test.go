package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/blobtest"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
)

func (r *rig) ledgerConfig() setup.LedgerConfig {
	config, err := setup.LoadLedger(r.Ledgers[0].Config)
	check(r.t, err)
	return config
}

func (r *rig) inStore(path ...string) string {
	return filepath.Join(append([]string{r.ledgerConfig().Blobs}, path...)...)
}

func (r *rig) stored(path ...string) []string { return filesUnder(r.inStore(path...)) }

func (r *rig) jobKeys() []string {
	return slices.DeleteFunc(r.stored("keys"), func(name string) bool { return filepath.Base(name) == "pulse" })
}

// keyedJobs names each job once, though every try of its submit that an election cut off has left a key.
func (r *rig) keyedJobs() (jobs []string) {
	for _, key := range r.jobKeys() {
		jobs = append(jobs, filepath.Base(filepath.Dir(key)))
	}
	return slices.Compact(jobs)
}

func filesUnder(dir string) (files []string) {
	_ = filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error { // Files come and go meanwhile.
		if err == nil && !entry.IsDir() {
			files = append(files, name)
		}
		return nil
	})
	return files
}

// block makes every use of one folder of the blob store fail, until mend.
func (r *rig) block(folder string) (mend func()) { return blobtest.Block(r.t, r.inStore(folder)) }

func TestWhatALedgersDiskKeepsOfAJobsSecretStopsOpeningWhenTheJobEnds(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	running, _ := r.halfRun()
	var copies []job.Order
	for _, name := range filesUnder(r.Ledgers[0].DataDir) {
		data, _ := os.ReadFile(name)
		for _, match := range regexp.MustCompile(`"wrapped_secret":"([^"]+)"`).FindAllSubmatch(data, -1) {
			if wrapped, err := base64.StdEncoding.DecodeString(string(match[1])); err == nil {
				copies = append(copies, job.Order{ID: running.ID(), WrappedSecret: wrapped})
			}
		}
	}
	store, err := blob.Open(r.inStore())
	check(t, err)
	vault := r.ledgerConfig().Vault()
	vault.UseStore(store)
	opens := func() bool {
		return slices.ContainsFunc(copies, func(o job.Order) bool { return vault.Admit(t.Context(), &o) == nil })
	}
	if !opens() {
		t.Fatalf("none of %d copies opens while the job runs, so the test looks in the wrong place", len(copies))
	}

	// The key waits neither for the archive nor for the ledger that led.
	defer r.block("archives")()
	r.Ledger(r.whole().Leader(r.status(running).Shard)).Kill()
	r.holdCombines.Store(false)
	r.await("the job to finish", func() bool { return r.status(running).State == client.Finished })
	r.await("the secret to be gone", func() bool { return !opens() })
	if keys := r.jobKeys(); len(keys) > 0 || r.status(running).Archived {
		t.Errorf("the keys %q remain, or the job was archived after all", keys)
	}
}

func TestARecordedCallDoesNotGiveAJobsSecretToALedgersConfig(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	recorded, secret := &tape{next: r.customer.Caller().HTTP().Transport}, api.NewSecret()
	_, err := api.Prepare.Call(t.Context(), api.NewCallerWith(r.customer.Caller().Token(), &http.Client{Transport: recorded}), api.PrepareRequest{Secret: secret})
	check(t, err)
	text, _ := secret.MarshalText()
	for _, request := range recorded.calls {
		body, _ := request.GetBody()
		sealed, _ := io.ReadAll(body)
		call, _, err := api.OpenCall(r.ledgerConfig().Vault().EnvelopeKey(), sealed)
		check(t, err)
		if plain, _ := call.Request(); bytes.Contains(plain, text) || bytes.Contains(call.Inner, text) {
			t.Errorf("the call %s has the secret", call.Method)
		}
	}
}

func TestADeletionSaysWhatIsPendingAndFinishesByItselfUnderAnotherLeader(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	finished, err := r.runJob()
	check(t, err)
	r.await("an archive", func() bool { return r.status(finished).Archived })
	id := finished.ID().String()
	mendJobs := r.block("jobs")

	err = r.customer.Delete(t.Context(), finished.ID())
	if pending, ok := errors.AsType[*client.PendingDeletion](err); !ok || !slices.Equal(pending.Pending, []client.Remnant{api.Documents}) || pending.Problem == "" {
		t.Fatalf("Delete = %#v", err)
	}
	if out, code := r.try("delete", id, "--yes", "--token", r.CustomerToken); code != 5 || !strings.Contains(out, "has yet to remove its sealed documents") {
		t.Errorf("exit code %d:\n%s", code, out)
	}
	var health layout.Health // The cluster need not be whole, since its status may name the folder that is refused.
	r.await("the directory's leader", func() bool { health = r.Health(t.Context()); return health.Leader(0) != 0 })
	r.Ledger(health.Leader(0)).Kill()
	mendJobs()
	r.await("the blobs to go", func() bool { return len(r.stored("jobs", id))+len(r.stored("archives", id)) == 0 })
	r.capline("delete", id, "--yes", "--token", r.CustomerToken)
}

func TestAQuotaRefusesOneCustomerUntilTheOperatorRaisesIt(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	invitations, err := r.operator.Invite(t.Context(), client.Customer, "other")
	check(t, err)
	quota := func(args ...string) {
		r.capline(append([]string{"customers", "quota", "--token", r.OperatorToken}, args...)...)
	}
	quota("default", "--memory", "1.5MiB")
	_, err = r.submit(t.Context())
	check(t, err)
	if _, err := r.submit(t.Context()); api.CodeOf(err) != api.Refused || !strings.Contains(err.Error(), "of your 1.5 MiB") {
		t.Errorf("a job past the quota gave %v", err)
	}
	first := r.customer
	r.customer = connect(t, invitations[0].Token.Encode())
	for range 2 {
		_, err = r.submit(t.Context())
		check(t, err)
	}
	quota("--default", "--stored", "2.5MiB")
	if _, err := r.submit(t.Context()); api.CodeOf(err) != api.Refused || !strings.Contains(err.Error(), "quota of 2.5 MiB") {
		t.Errorf("a job past the default quota gave %v", err)
	}
	r.customer = first
	quota("default", "--memory", "default")
	_, err = r.submit(t.Context())
	check(t, err)

	var list struct{ Customers []client.Account }
	out, _ := r.try("customers", "list", "--json", "--token", r.OperatorToken)
	check(t, json.Unmarshal([]byte(out), &list))
	if c := list.Customers[0]; c.Memory.Used < 2<<20 || c.Memory.Quota < 100<<20 || c.Stored.Quota != 5<<19 {
		t.Errorf("the list has %+v and %+v", c.Memory, c.Stored)
	}
	for args, want := range map[string]int{"nobody --memory 1GiB": 4, "default": 2, "--memory 1GiB": 2, "default --stored 0": 2, "default --stored lots": 2} {
		if out, code := r.try(append([]string{"customers", "quota", "--token", r.OperatorToken}, strings.Fields(args)...)...); code != want {
			t.Errorf("%s exits with %d:\n%s", args, code, out)
		}
	}
	if api.CodeOf(r.customer.SetQuota(t.Context(), client.QuotaRequest{Memory: new(int64(1 << 40))})) != api.Forbidden {
		t.Error("a customer set a quota")
	}
}

func TestAJobStaysInItsShardWhileOnlyItsWriterCanReadItsArchive(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	_, err := r.runJob() // so that the store has all its folders
	check(t, err)

	// One ledger sees the real store, but for a private folder of archives.
	private, stray := t.TempDir(), r.Ledgers[1]
	folders, err := os.ReadDir(r.inStore())
	check(t, err)
	for _, folder := range folders {
		if folder.Name() != "archives" {
			check(t, os.Symlink(r.inStore(folder.Name()), filepath.Join(private, folder.Name())))
		}
	}
	config, err := os.ReadFile(stray.Config)
	check(t, err)
	restart := func(config []byte) {
		stray.Stop()
		check(t, os.WriteFile(stray.Config, config, 0o600))
		check(t, stray.Start())
		r.whole()
	}
	restart(bytes.Replace(config, []byte(r.inStore()), []byte(private), 1))
	r.await("that ledger to lead a shard", func() bool { return r.Health(t.Context()).Leader(1) == stray.Node })

	r.holdCombines.Store(true)
	var jobs []*client.Job
	for range 6 { // one for each shard
		submitted, err := r.submit(t.Context())
		check(t, err)
		jobs = append(jobs, submitted)
	}
	r.holdCombines.Store(false)
	for _, j := range jobs {
		r.await("the jobs to finish", func() bool { return r.status(j).State == client.Finished })
	}
	r.await("that ledger to write an archive", func() bool {
		log, _ := os.ReadFile(stray.LogPath)
		return len(filesUnder(filepath.Join(private, "archives"))) > 0 || bytes.Contains(log, []byte("cannot read the archive"))
	})
	time.Sleep(time.Second) // in which it must not record that

	restart(config)
	for _, j := range jobs {
		r.await("the jobs to be archived", func() bool { return r.status(j).Archived })
		if results, err := r.results(t.Context(), j); len(results) != rigGroups {
			t.Errorf("a finished job has %d results: %v", len(results), err)
		}
	}
}

func TestATicketStoresOneModuleAndNoMoreThroughAnyPlacer(t *testing.T) {
	r := newRig(t, localcluster.Options{Placers: 2})
	prepared, err := api.Prepare.Call(t.Context(), r.customer.Caller(), api.PrepareRequest{Secret: api.NewSecret()})
	check(t, err)
	for i, upload := range []struct {
		module string
		status int
	}{{"first", http.StatusOK}, {"second", http.StatusUnprocessableEntity}, {"third", http.StatusUnprocessableEntity}, {"first", http.StatusOK}} {
		key := pack.Modules.Key(prepared.Job, sha256.Sum256([]byte(upload.module)))
		if status := r.putBlob(i%2, prepared.Ticket, key, []byte(upload.module)); status != upload.status {
			t.Errorf("upload %d got %d", i, status)
		}
	}
	if modules := r.stored("jobs", prepared.Job.String(), "modules"); len(modules) != 1 {
		t.Errorf("the store has %q", modules)
	}
}
