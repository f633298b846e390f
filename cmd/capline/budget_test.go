package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
)

func loggedIn(t *testing.T, token string) person {
	p := newPerson(t)
	p.ok("login", token)
	return p
}

var advicePattern = regexp.MustCompile("`capline ([^`]*)`")

// advised returns the command that a message advises and that starts with a word, with its placeholders filled in pairs.
func advised(t *testing.T, message, word string, placeholders ...string) []string {
	t.Helper()
	for _, found := range advicePattern.FindAllStringSubmatch(message, -1) {
		if args := strings.Fields(found[1]); strings.HasPrefix(found[1], word) {
			for i := range args {
				args[i] = strings.NewReplacer(placeholders...).Replace(args[i])
			}
			return args
		}
	}
	t.Fatalf("no `capline %s` is advised in:\n%s", word, message)
	return nil
}

func groupsOf(texts []string) client.Input {
	var groups [][]client.Document
	for i, text := range texts {
		groups = append(groups, []client.Document{{ID: fmt.Sprint("row ", i), Bytes: []byte(text)}})
	}
	return client.InputOf(groups)
}

func submitFromGo(t *testing.T, c *client.Client, root string, texts []string) error {
	job, err := client.NewJob(root, groupsOf(texts), client.JobOptions{Cap: client.Percent(100)})
	if err == nil {
		_, err = c.Submit(t.Context(), job, groupsOf(texts), nil)
	}
	return err
}

func clientOf(t *testing.T, token string) *client.Client {
	c, err := client.New(token, client.Options{})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestEveryProfileAndProgramOfACustomerHasOneBudget(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	operator.addWorkers("owner", 4)
	plain, texts := operator.ok("invite", "--role", "customer", "firm"), numbered(0, 60)
	ann, bob, input := loggedIn(t, plain), loggedIn(t, plain), folderOf(t, texts[:40])
	first := ann.ok("submit", input, "--cap", "100%", "--wait")

	// With the operator's token alone nothing can be sent, not even what is new, until the advice is followed.
	bob.refusesAgain("lacks the key", input, "--cap", "100%")
	refusal := bob.exits(6, "lacks the key", "submit", folderOf(t, texts[40:]), "--cap", "100%").stderr
	bob.exits(6, "lacks the key", "login", "--share")
	if err := submitFromGo(t, clientOf(t, plain), t.TempDir(), texts); !errors.Is(err, client.ErrNoKey) {
		t.Errorf("a program without the key got %v", err)
	}
	shared := ann.ok(advised(t, refusal, "login --share")...)
	bob.ok("login", shared)
	if got := bob.refusesAgain("sent from another profile", input, "--cap", "100%"); got != first {
		t.Errorf("the refusal names job %q", got)
	}
	err := submitFromGo(t, clientOf(t, shared), t.TempDir(), texts[30:50])
	if sent, is := errors.AsType[*client.AlreadySent](err); !is || client.CodeOf(err) != client.Refused || fmt.Sprint(sent.Documents) != "map["+first+":10]" {
		t.Errorf("a program with the key got %v", err)
	}
	must(t, submitFromGo(t, clientOf(t, shared), t.TempDir(), texts[40:50]))
	if added := ask[submitted](bob, "submit", folderOf(t, texts), "--cap", "100%", "--only-new"); added.Documents != 10 || added.Known != 40 || added.Local != 10 {
		t.Errorf("the batch is %+v", added)
	}

	// What is sent without the key is on record too.
	cat, late := loggedIn(t, plain), folderOf(t, numbered(100, 10))
	cat.ok("submit", late, "--cap", "100%", "--fresh-budget")
	ann.refusesAgain("sent from another profile", late, "--cap", "100%")

	ann.ok("delete", first, "--yes")
	reissued := operator.ok("customers", "reissue", "firm")
	bob.ok("login", reissued)
	loggedIn(t, bob.ok("login", "--share")).refusesAgain("deleted", input, "--cap", "100%")
	operator.newCustomer("rival").ok("submit", input, "--cap", "100%")

	token, err := api.ParseToken(shared)
	must(t, err)
	key, _ := token.Key.MarshalText()
	checkNowhereUnder(t, filepath.Join(operator.home, "cluster"), string(token.Key[:]), string(key), `"documents":40,"key"`)
}

func TestOfSubmitsThatRaceOneSendsEachDocument(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	race := func(token string, inputOf func(i int) string) (won []person) {
		people, codes := make([]person, 6), make([]int, 6)
		for i := range people {
			people[i] = loggedIn(t, token)
		}
		var all sync.WaitGroup
		for i, p := range people {
			input := inputOf(i)
			all.Go(func() { codes[i] = p.run("submit", input, "--cap", "100%").code })
		}
		all.Wait()
		for i, code := range codes {
			if code == 0 {
				won = append(won, people[i])
			} else if code != 6 {
				t.Errorf("a submit ended with code %d", code)
			}
		}
		return won
	}
	overlapping := func(first int) func(int) string {
		return func(i int) string { return folderOf(t, numbered(first, 10+i)) }
	}
	founders := race(operator.ok("invite", "--role", "customer", "firm"), overlapping(0))
	if len(founders) != 1 {
		t.Fatalf("%d first submits won", len(founders))
	}
	shared := founders[0].ok("login", "--share")
	if won := race(shared, overlapping(100)); len(won) != 1 {
		t.Errorf("%d submits of the same documents won", len(won))
	}
	if won := race(shared, func(i int) string { return folderOf(t, numbered(200+10*i, 10)) }); len(won) != 6 {
		t.Errorf("only %d submits of different documents won", len(won))
	}

	// One program's jobs come in pairs that share a document.
	c, root, errs := clientOf(t, shared), t.TempDir(), make([]error, 40)
	var all sync.WaitGroup
	for i := range errs {
		all.Go(func() { errs[i] = submitFromGo(t, c, root, []string{fmt.Sprint("own ", i), fmt.Sprint("pair ", i/2)}) })
	}
	all.Wait()
	for pair := range slices.Chunk(errs, 2) {
		if _, lost := errors.AsType[*client.AlreadySent](errors.Join(pair...)); !lost || !slices.Contains(pair, nil) {
			t.Errorf("a pair gave %v", pair)
		}
	}
	if jobs := founders[0].countJobs(); jobs != 1+1+6+20 {
		t.Errorf("there are %d jobs", jobs)
	}
}

func TestAJobThatNobodyReadGivesWayToTheTermsThatItAdvises(t *testing.T) {
	t.Parallel()
	p, input := newCluster(t), folderOf(t, numbered(0, 60))
	p.addWorkers("owner", 12)
	submit := func(limit string, more ...string) []string {
		return append([]string{"submit", input, "--docs-per-group", "1", "--cap", limit}, more...)
	}
	p.ok("delete", p.ok(submit("5%")...), "--yes")
	held := p.exits(0, "smallest cap that works", submit("5%")...)
	id, wider := strings.TrimSpace(held.stdout), regexp.MustCompile(`is --cap (\S+%)`).FindStringSubmatch(held.stderr)[1]
	p.ok(advised(t, p.exits(6, "other terms", submit(wider)...).stderr, "cancel")...)

	// A rerun that has not ended may yet be read.
	rerun := p.ok("rerun", id)
	p.exits(6, "already has all", submit(wider)...)
	p.ok("cancel", rerun)
	if second := p.ok(submit(wider, "--wait")...); p.ok("results", second) != p.ok("try", input) {
		t.Error("the labels differ from a local run's")
	}
	p.exits(6, "cannot be run again", "rerun", id)
	p.exits(6, "already has all", submit("100%")...)
}

func TestWhatARestoreLeavesUnknownCountsAsRead(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	submit := func(first int) []string { return []string{"submit", folderOf(t, numbered(first, 10)), "--cap", "100%"} }
	e.ok(submit(0)...)
	unread := e.ok(submit(10)...)
	e.ok("cancel", unread)
	backup := e.backup()
	e.ok(submit(10)...)
	e.ok(submit(20)...)
	shared := e.ok("login", "--share")

	for _, flags := range [][]string{nil, {"--register-lost"}} {
		e.restoreAndWait(backup, flags...)
		for first := 0; first < 30; first += 10 {
			loggedIn(t, shared).exits(6, "already", submit(first)...)
		}
		e.exits(6, "", "rerun", unread)
	}
}

func TestListsThatTheStoreHasLostStopSubmitsUntilTheyArePutBack(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	// Its list has more than one part.
	large := fileOf(t, "mail.jsonl", strings.Join(linesOf(numbered(0, 90_000)), "\n"))
	p.ok("submit", large)
	colleague := loggedIn(t, p.ok("login", "--share"))
	clustertest.DropCopies(t, localcluster.Home(filepath.Join(p.home, "cluster")))
	must(t, os.RemoveAll(filepath.Join(p.home, "cluster", "blobs", "archives", "sent")))
	p.ok(advised(t, colleague.exits(6, "has lost its list", "submit", large).stderr, "login")...)
	colleague.exits(6, "already has all", "submit", large)

	clustertest.DropCopies(t, localcluster.Home(filepath.Join(p.home, "cluster")))
	must(t, filepath.WalkDir(filepath.Join(p.home, "cluster", "blobs", "archives", "sent"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "1" {
			err = os.WriteFile(path, []byte("damaged"), 0o600)
		}
		return err
	}))
	loggedIn(t, p.ok("login", "--share")).exits(1, "damaged", "submit", large)
}

// checkOneBudget demands that what a release's profile sent be known to every other profile.
func (k keepsake) checkOneBudget() {
	t, customer, texts := k.t, k.person("customer"), documents(keptGroups)
	token, err := os.ReadFile(filepath.Join(customer.home, "customer.token"))
	must(t, err)
	colleague := loggedIn(t, strings.TrimSpace(string(token)))
	reason := "earlier capline"
	if slices.Contains([]string{"7781b03.zip", "73d01d6.zip", "c84e5ac.zip", "525c198.zip"}, k.release) { // their clusters have the lists
		reason = "lacks the key"
	}
	refusal := colleague.exits(6, reason, "submit", folderOf(t, texts), "--cap", "50%").stderr
	colleague.ok("login", customer.ok(advised(t, refusal, "login --share")...))
	colleague.refusesAgain("already has all of these documents", folderOf(t, texts), "--cap", "50%")

	// New texts under the old IDs are all sent, or else refused if the release's lists cannot tell them from edited ones.
	fresh := make([]string, keptGroups+10)
	for i := range fresh {
		fresh[i] = fmt.Sprintf("%s %x", marker, sha256.Sum256([]byte{byte(i)}))
	}
	grown := []string{"submit", folderOf(t, fresh), "--cap", "10%", "--docs-per-group", "1", "--only-new"}
	if k.release != "c84e5ac.zip" && k.release != "525c198.zip" {
		said := colleague.exits(6, "60 of these 70 documents have the IDs of earlier ones", grown...).stderr
		if k.release != "73d01d6.zip" {
			return
		}
		for _, flag := range regexp.MustCompile(`--other-matter \w+`).FindAllString(said, -1) {
			grown = append(grown, strings.Fields(flag)...)
		}
	}
	if added := ask[submitted](colleague, grown...); added.Documents != keptGroups+10 {
		t.Errorf("new texts under old IDs gave %+v", added)
	} else {
		colleague.ok("cancel", added.ID.String())
	}
}
