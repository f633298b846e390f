package main

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/lab/blobtest"
	"capline/internal/proto/api"
	"capline/internal/proto/spec"
)

// stallingLogin returns a login whose one placer takes only so many bytes, and a channel that is closed once those have come.
func stallingLogin(t *testing.T, login string, bytes int64) (string, <-chan struct{}) {
	token, err := api.ParseToken(login)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	placer, stalled := token.Addrs[0], make(chan struct{})
	stall := sync.OnceFunc(func() { close(stalled) })
	var passed atomic.Int64
	relay := func(from net.Conn) {
		defer func() { _ = from.Close() }()
		to, err := net.Dial("tcp", placer)
		if err != nil {
			return
		}
		defer func() { _ = to.Close() }()
		go func() { _, _ = io.Copy(from, to) }()
		for buffer := make([]byte, 4096); err == nil; {
			var n int
			if n, err = from.Read(buffer); passed.Add(int64(n)) > bytes {
				stall()
			} else if n > 0 {
				_, err = to.Write(buffer[:n])
			}
		}
	}
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			go relay(from)
		}
	}()
	token.Addrs = []string{listener.Addr().String()}
	return token.Encode(), stalled
}

// withOnly returns a person whose profile is empty, as in a container that is given a login.
func withOnly(t *testing.T, login string) person {
	p := newPerson(t)
	p.env = []string{"CAPLINE_TOKEN=" + login}
	return p
}

// killInUpload leaves nothing of the submit's profile. Its input has about 1.2 MB when it is sealed.
func killInUpload(t *testing.T, login string, submit []string) {
	stalling, stalled := stallingLogin(t, login, 800<<10)
	p := withOnly(t, stalling)
	submitting, ended := p.start(submit...), make(chan int, 1)
	go func() { ended <- submitting.wait() }()
	select {
	case <-stalled:
		submitting.kill()
		<-ended
	case code := <-ended:
		t.Fatalf("the submit ended with %d", code)
	}
	must(t, os.RemoveAll(p.home))
}

func bulkyInput(t *testing.T) string {
	texts := numbered(0, 300)
	for i := range texts {
		for word := range 110 {
			texts[i] += fmt.Sprintf(" %x", sha256.Sum256(fmt.Append(nil, i, word)))
		}
	}
	return jsonlOf(t, linesOf(texts))
}

// deposited lists the blobs of a job's deposit, in the store of a cluster that the person runs.
func (p person) deposited(id string) (keys []string) {
	must(p.t, filepath.WalkDir(p.home, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(filepath.ToSlash(path), "/deposits/"+id) {
			keys = append(keys, path)
		}
		return nil // The servers' files come and go.
	}))
	return keys
}

func TestTheSharedLoginAloneCarriesOnAKilledUploadAndDoesAllElse(t *testing.T) {
	bucket := blobtest.SeaweedFS(t)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	p := newSlicingCluster(t)
	p.addWorkers("w", 6)
	login, input := p.ok("login", "--share"), []string{bulkyInput(t), "--group-size", "1"}
	submit := append([]string{"submit", "--cap", "100%", "--no-combine", "--fresh-budget"}, input...)
	killInUpload(t, login, submit)
	jobs := ask[struct{ Jobs []jobStatus }](p, "jobs").Jobs
	if len(jobs) != 1 || len(jobs[0].Slices) != 3 || jobs[0].Stored == 300 {
		t.Fatalf("the jobs are %+v", jobs)
	}

	// From any profile the same command is still the one that asked for a fresh budget.
	id, fresh, twin := jobs[0].ID.String(), withOnly(t, login), withOnly(t, login)
	if twin.ok("audit", id); fresh.ok(append(submit, "--wait")...) != id || twin.ok(submit...) != id || p.countJobs() != 1 {
		t.Fatal("the documents got a second budget")
	}
	rerun := []string{"rerun", id, "--cost", "2", "--wait"}
	again := withOnly(t, login).ok(rerun...)
	if withOnly(t, login).ok(rerun...) != again || p.countJobs() != 2 {
		t.Error("the same rerun ran twice")
	}
	if withOnly(t, login).ok("results", id) != p.ok(append([]string{"try"}, input...)...) {
		t.Error("the rows differ from a local run's")
	}

	last := withOnly(t, login)
	last.ok("results", again, "-o", strings.Replace(bucket, "?", "/rows.parquet?", 1))
	if ids := parquetIDsIn(t, bucket, "rows.parquet"); len(ids) != 300 || ids[299] != documentID(299) {
		t.Errorf("the bucket has %d rows", len(ids))
	}
	for _, run := range []string{id, again} {
		if said := withOnly(t, login).ok("audit", run); !strings.Contains(said, "documents") || len(p.deposited(run)) == 0 {
			t.Errorf("the audit says\n%s", said)
		}
	}
	if last.ok("delete", id, "--with-reruns", "--yes"); len(p.deposited(id))+len(p.deposited(again)) > 0 {
		t.Errorf("the store still has %q", p.deposited(""))
	}
}

func parquetIDsIn(t *testing.T, bucket, key string) (ids []string) {
	store, err := blob.Open(bucket)
	must(t, err)
	body, err := store.Get(t.Context(), key)
	must(t, err)
	defer func() { _ = body.Close() }()
	content, err := io.ReadAll(body)
	must(t, err)
	rows, err := parquet.Read[struct {
		ID string `parquet:"id"`
	}](bytes.NewReader(content), int64(len(content)))
	must(t, err)
	for _, row := range rows {
		ids = append(ids, row.ID)
	}
	return ids
}

func TestOnlyThePresentSharedLoginOpensDepositsAndItsKeyOutlastsTheToken(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	firm := operator.newCustomer("firm")
	// No owner takes part, so all rows are made by finish.
	submit := func(p person, seed int) (id, input string) {
		input = folderOf(t, numbered(seed, 4))
		id = p.ok("submit", input, "--cap", "100%")
		p.ok("cancel", id)
		return id, input
	}
	earlier, earlierInput := submit(firm, 0)
	login := firm.exits(0, "opens the documents", "login", "--share").stdout
	token, err := api.ParseToken(login)
	must(t, err)
	token.DepositKey = api.Secret{}
	sharedEarlier := loggedIn(t, token.Encode())
	sharedEarlier.exits(0, "opens no job", "login", "--share")
	theirs, _ := submit(sharedEarlier, 100)
	id, input := submit(firm, 200)
	if len(operator.deposited(earlier))+len(operator.deposited(theirs)) > 0 {
		t.Errorf("unasked, the store has %q", operator.deposited(""))
	}
	sharedEarlier.exits(4, "login --share", "finish", id, input)
	colleague := loggedIn(t, login)
	colleague.exits(4, "capline deposit", "finish", earlier, earlierInput)
	firm.ok("deposit", "--all")
	rows := colleague.ok("finish", earlier, earlierInput)
	if firm.ok("results", earlier, "--partial") != rows {
		t.Error("the colleague's rows have not come back")
	}

	replaced := firm.ok("login", "--replace-key")
	colleague.exits(6, "has been replaced", "finish", id, input)
	colleague.exits(6, "has been replaced", "submit", folderOf(t, numbered(300, 4)), "--cap", "100%")
	colleague.exits(6, "--key-is-lost", "login", "--replace-key")
	reissued := operator.ok("customers", "reissue", "firm")
	if _, err := api.GetDeposit.Call(t.Context(), clientOf(t, reissued).Caller(), api.DepositRef{Job: decode[client.JobID](t, `"`+id+`"`)}); api.CodeOf(err) != api.Refused {
		t.Errorf("the operator's token gets %v", err)
	}
	fresh := newPerson(t)
	fresh.ok("login", reissued, "--keys-from", fileOf(t, "login.txt", replaced))
	firm.ok("login", reissued)
	if made := fresh.ok("finish", id, input); withOnly(t, firm.ok("login", "--share")).ok("results", id, "--partial") != made {
		t.Error("the rows differ")
	}

	// An operator sets a key of its own, and puts that in the token.
	token, err = api.ParseToken(reissued)
	must(t, err)
	token.DepositKey = api.NewSecret()
	proof, err := hkdf.Expand(sha256.New, token.DepositKey[:], "capline deposit proof", sha256.Size)
	must(t, err)
	planted := api.DepositKey{Number: 3, Name: api.DepositKeyName([32]byte(proof))}
	if standing, err := api.SetDepositKey.Call(t.Context(), clientOf(t, reissued).Caller(), planted); standing.Name != planted.Name {
		t.Fatalf("planting a key gives %v", err)
	}
	firm.exits(6, "has been replaced", "login", token.Encode())
	firm.exits(6, "has been replaced", "submit", folderOf(t, numbered(400, 4)), "--cap", "100%", "--token", token.Encode())
	withOnly(t, firm.ok("login", "--replace-key", "--key-is-lost")).ok("results", id, "--partial")
}

func TestAFreshProfileFetchesAModelOnceAndNoKeptRowsUnasked(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 2)
	login := p.ok("login", "--share")
	weights, _ := weightsFile(t, 1, spec.DataPartBytes+1)
	function := []string{"--cap", "100%", "--no-combine", "--function", "../../internal/lab/drill/customer/lookup.wasm", "--data", weights, "--wait"}
	first := p.ok(append([]string{"submit", folderOf(t, numbered(0, 4))}, function...)...)
	batch := jsonlOf(t, linesOf(slices.Concat(numbered(50, 4), numbered(0, 1))))
	second := strings.TrimSpace(p.exits(0, "--kept-rows", append([]string{"submit", batch, "--matter", "acme"}, function...)...).stdout)

	fresh := withOnly(t, login)
	if fresh.ok("results", first) != p.ok("results", first) {
		t.Error("the rows differ")
	}
	if partial := fresh.run("results", second); partial.code == 0 || strings.TrimSpace(partial.stdout) == p.ok("results", second) {
		t.Errorf("unasked, the kept rows are %+v", partial)
	}
	if p.ok("deposit", "acme", "--kept-rows"); fresh.ok("results", second) != p.ok("results", second) {
		t.Error("on request, the rows differ")
	}
	var copies []os.FileInfo
	for _, id := range []string{first, second} {
		info, err := os.Stat(filepath.Join(fresh.home, "jobs", id, "data"))
		must(t, err)
		copies = append(copies, info)
	}
	if !os.SameFile(copies[0], copies[1]) {
		t.Error("the profile has the model twice")
	}
	// A file that is new to jobs' folders must be deposited, or be listed here.
	names, err := fs.Glob(os.DirFS(filepath.Join(p.home, "jobs", second)), "*")
	must(t, err)
	for _, name := range names {
		if _, err := os.Stat(filepath.Join(fresh.home, "jobs", second, name)); err != nil && name != "imprint" && !strings.HasSuffix(name, "lock") {
			t.Errorf("the deposit lacks %s", name)
		}
	}
}

func TestTwoProgramsWithOnlyTheLoginCarryOnAnUploadInSlicesAtOnce(t *testing.T) {
	t.Parallel()
	p := newSlicingCluster(t)
	p.addWorkers("w", 3)
	login, groups, options := p.ok("login", "--share"), singleGroups(0, 300), client.JobOptions{Cap: client.Percent(100), NoCombine: true}
	inputWith := func(hook func(place int) error) client.Input {
		return client.Input{Groups: 300, Index: hookedIndex{groups, hook}, Fingerprint: [32]byte{1}}
	}
	var isOpen atomic.Bool
	broken, whole := errors.New("the disk is gone"), inputWith(func(int) error { return nil })
	first, err := client.NewJob(t.TempDir(), whole, options)
	must(t, err)
	breaking := inputWith(func(place int) error {
		return map[bool]error{true: broken}[isOpen.Load() && place == int(first.InputGroup(299))]
	})
	if _, err := clientOf(t, login).Submit(t.Context(), first, breaking, func(client.Progress) { isOpen.Store(true) }); !errors.Is(err, broken) {
		t.Fatalf("the upload gives %v", err)
	}
	var uploads []func() error
	for range 2 {
		c := clientOf(t, login)
		j, err := c.FindUnsubmitted(t.Context(), t.TempDir(), whole, options)
		if must(t, err); j == nil || j.ID() != first.ID() {
			t.Fatalf("it finds %v", j)
		}
		uploads = append(uploads, func() error {
			_, err := c.Submit(t.Context(), j, whole, nil)
			return err
		})
	}
	var both errgroup.Group
	for _, upload := range uploads {
		both.Go(upload)
	}
	must(t, both.Wait())
	c := clientOf(t, login)
	fetched, err := c.OpenJob(t.Context(), t.TempDir(), first.ID())
	must(t, err)
	must(t, fetched.Check(t.Context()))
	checkAllAreAccepted(t, c, fetched, groups)
}
