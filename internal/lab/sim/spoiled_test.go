package sim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/archive"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
)

// spoilSeedsVariable says how many seeds to run. It is no flag, since each scene's own process needs it too.
const spoilSeedsVariable = "CAPLINE_SPOIL_SEEDS"

const mostLives = 6

// firstWays are those of the first seed, which runs by default. Later seeds have all.
var firstWays = []string{"an error in a 200", "an idle 204", "SlowDown", "a broken connection", "a stalled request", "a stalled body"}

// requestsOfALife has the kinds of request that the story makes on a sound store, one a line.
//
//go:embed testdata/requests.txt
var requestsOfALife string

func TestEachRequestOfAJobsLifeAndOfARestoreMeetsEachFaultAndNoSuccessIsFalse(t *testing.T) {
	t.Parallel()
	ways := firstWays
	for seed := range must.Get(strconv.Atoi(cmp.Or(os.Getenv(spoilSeedsVariable), "1"))) {
		for _, way := range ways {
			t.Run(fmt.Sprint(way, ", seed ", seed), func(t *testing.T) {
				play(t, 3, func(w *world) { w.spoilEachRequest(way, seed) })
			})
		}
		ways = slices.Sorted(maps.Keys(new(spoilingStore).ways()))
	}
}

// spoilEachRequest lives further lives for the requests that an earlier one's failure has kept from being made.
func (w *world) spoilEachRequest(way string, seed int) {
	store, listed := w.useSpoilingStore(way, seed), strings.Split(strings.TrimSpace(requestsOfALife), "\n")
	w.open()
	fleet := w.volunteer(4)
	for life, unmet := 1, listed; len(unmet) > 0; life++ {
		if life > mostLives {
			w.failf("%q never met %s", unmet, way)
		}
		w.shareData(store, life)
		w.liveAndRestore(store, fleet)
		store.begin("")
		spoilt := store.kindsSpoilt()
		unmet = slices.DeleteFunc(slices.Clone(listed), func(kind string) bool { return spoilt[kind] })
		w.say("after life %d, %q are unmet", life, unmet)
		store.spare(spoilt)
	}
	unlisted := slices.DeleteFunc(slices.Sorted(maps.Keys(store.kindsSpoilt())), func(kind string) bool { return slices.Contains(listed, kind) || isByLot(kind, listed) })
	if way == noFault && len(unlisted) > 0 {
		w.failf("testdata/requests.txt lacks %q", unlisted)
	}
}

// isByLot is true of the ledgers' samples of the blobs that they keep copies of. Those are spoilt when they come, and need not be listed.
func isByLot(kind string, listed []string) bool {
	key, isHead := strings.CutPrefix(kind, "HEAD ")
	written := slices.Contains(listed, "PUT "+key)
	return isHead && written && slices.ContainsFunc(archive.Irreplaceable, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// insist repeats a call for as long as it says that it is safe to try again.
func (w *world) insist(doing string, call func() error) {
	for err := call(); err != nil; err = call() {
		if _, pending := errors.AsType[*client.PendingDeletion](err); !pending && client.CodeOf(err) != client.Unavailable {
			w.failf("%s: %v", doing, err)
		}
		w.say("%s: %v", doing, err)
		time.Sleep(time.Second)
	}
}

func (w *world) resultsOf(j *client.Job) (all []string) {
	w.insist("reading results", func() error {
		all = nil
		for result, err := range w.customer.Results(w.ctx, j, client.GroupTask(0)) {
			if err != nil {
				return err
			}
			all = append(all, fmt.Sprint(result))
		}
		return nil
	})
	return all
}

// persist repeats a call until it succeeds, which it must once each of its requests has been spoilt.
func (w *world) persist(doing string, call func() error) {
	err := call()
	for tries := 0; err != nil && tries < 40; tries++ {
		time.Sleep(time.Second)
		err = call()
	}
	w.demand(err, doing)
}

func (w *world) upload(job api.Prepared, kind pack.Kind, content []byte) {
	caller := w.customer.Caller()
	w.persist("uploading", func() error {
		url := "https://" + caller.Placers()[0] + pack.UploadRoot + kind.Key(job.Job, sha256.Sum256(content))
		request := must.Get(http.NewRequestWithContext(w.ctx, http.MethodPut, url, bytes.NewReader(content)))
		request.Header.Set("Authorization", "Bearer "+job.Ticket)
		answer, err := caller.HTTP().Do(request)
		if err != nil {
			return err
		} else if answer.StatusCode != http.StatusOK {
			err = errors.New(answer.Status)
		}
		return errors.Join(err, answer.Body.Close())
	})
}

// shareData has two jobs share new data, which must outlast the first and go with the second.
// A module's sandbox would stop this clock, so they are not submitted, and the ledger's calls are made here.
func (w *world) shareData(store *spoilingStore, life int) {
	content := make([]byte, spec.DataPartBytes+life)
	data, index, err := pack.IndexData(bytes.NewReader(content))
	w.demand(err, "naming data")
	var jobs []ident.Job
	for _, step := range []string{"store data", "join data"} {
		store.begin("")
		job := must.Get(api.Prepare.Call(w.ctx, w.customer.Caller(), api.PrepareRequest{Secret: api.NewSecret()}))
		store.begin(step)
		if w.upload(job, pack.DataIndexes, index.Encode()); jobs == nil {
			w.upload(job, pack.DataParts, content[:spec.DataPartBytes])
			w.upload(job, pack.DataParts, content[spec.DataPartBytes:])
		}
		jobs = append(jobs, job.Job)
	}
	blobs := w.storeOf(w.visitor("sweeper"))
	for i, step := range []string{"leave data", "remove data"} {
		store.begin(step)
		manifest := pack.Manifest{Job: jobs[i]}
		manifest.Terms.Function.Data = data
		w.persist("checking data", func() error { return manifest.CheckData(w.ctx, blobs) })
		w.persist(step, func() error {
			home, err := pack.FindData(w.ctx, blobs, jobs[i])
			if err != nil {
				return err
			}
			return home.Copy.Leave(w.ctx, blobs, jobs[i])
		})
	}
	if left := store.stored(data.Index.String()); len(left) > 0 && store.way != lateRequest {
		w.failf("the data's last job left %q", left)
	}
}

// liveAndRestore runs a job, restores a backup in which it is running, and deletes it. Each success is held to its word.
func (w *world) liveAndRestore(store *spoilingStore, fleet []*agent.Agent) {
	for _, machine := range fleet {
		machine.Pause()
	}

	store.begin("submit")
	j, err := w.submit(w.ctx, w.customer)
	w.demand(err, "submitting")

	time.Sleep(25 * time.Second) // A sweep, which rests for 20 s at most, has seen the job's key.
	w.backups = nil
	for w.backUp(); len(w.backups) == 0; w.backUp() {
		time.Sleep(time.Second)
	}

	store.begin("run")
	for _, machine := range fleet {
		machine.Resume()
	}
	if status, err := w.customer.Wait(w.ctx, j.ID()); status.State != client.Finished {
		w.failf("the job is %s (%s): %v", status.State, status.Reason, err)
	}
	results := w.resultsOf(j)
	for slices.ContainsFunc(store.stored(j.ID().String()), func(key string) bool { return strings.HasPrefix(key, "keys/") }) {
		time.Sleep(time.Second)
	}

	store.begin("invite")
	someone := freshName()
	w.account(client.Owner, someone)
	w.account(client.Customer, freshName())
	store.begin("revoke")
	w.endToken(client.Owner, someone, client.Revoked)

	var revivals []func()
	for _, p := range w.ledgers {
		revivals = append(revivals, kill(p))
	}
	store.begin("restore")
	w.install(w.backups[0])
	inTurn(revivals...)()
	owners := must.Get(w.operator.Accounts(w.ctx, client.Owner))
	if !slices.ContainsFunc(owners, func(a client.Account) bool { return a.Name == someone && a.Standing == client.Revoked }) {
		w.failf("the revocation is lost: %v", owners)
	}
	if again := w.resultsOf(j); len(results) != int(j.Terms().Groups) || !slices.Equal(again, results) {
		w.failf("the results were %v, and are now %v", results, again)
	}
	w.awaitWhole()

	store.begin("delete")
	if len(store.stored(j.ID().String())) == 0 {
		w.failf("the bucket shows nothing of the job before its deletion")
	}
	w.insist("deleting", func() error { return w.customer.Delete(w.ctx, j.ID()) })
	if left := store.stored(j.ID().String()); len(left) > 0 && store.way != lateRequest {
		w.failf("the deletion left %q", left)
	}
	store.await("GET?uploads jobs/") // A sweep has looked for leftovers.
	store.await("GET?uploads archives/")
	for time.Sleep(longestStall + lateBy); len(store.stored(j.ID().String())) > 0; { // What lands late is for a sweep.
		time.Sleep(time.Second)
	}
}
