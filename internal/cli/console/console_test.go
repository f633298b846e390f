package console

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/worker/agent"
)

// hostileName would run if a page ever took a name for markup.
const hostileName = `<img src=x onerror="alert(1)">`

var longName = strings.Repeat("W", 200)

// A scene is a console on a real cluster, with four owners. Alice has a finished job and a held one, and Bob none.
type scene struct {
	url            string
	config         Config
	blobs          string
	cluster        *localcluster.Cluster
	operator       *client.Client
	alice, bob     api.Token
	invitation     api.Token
	finished, held client.JobID
}

func ok[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func newScene(t *testing.T) *scene {
	ctx := t.Context()
	s := &scene{blobs: filepath.Join(t.TempDir(), "blobs")}
	s.cluster = clustertest.Start(t, localcluster.Options{Blobs: s.blobs})
	s.operator = ok(client.New(s.cluster.OperatorToken, client.Options{}))(t)
	customers := ok(s.operator.Invite(ctx, client.Customer, "alice", "bob"))(t)
	s.alice, s.bob = customers[0].Token, customers[1].Token

	var machines sync.WaitGroup
	t.Cleanup(machines.Wait)
	for _, owner := range ok(s.operator.Invite(ctx, client.Owner, "north", "east", "south", "west"))(t) {
		s.invitation = owner.Token
		identity := ok(agent.Enroll(ctx, ok(agent.NewIdentity(owner.Token.Encode()))(t)))(t)
		machine := ok(agent.New(identity, agent.Config{}))(t)
		machines.Go(func() { _ = machine.Run(ctx) })
	}

	alice := ok(client.New(s.alice.Encode(), client.Options{}))(t)
	s.finished = submit(t, alice, client.JobOptions{Name: hostileName, Cap: client.Percent(90), NoCombine: true, MergeMargin: 1})
	ok(alice.Wait(ctx, s.finished))(t)
	s.held = submit(t, alice, client.JobOptions{Name: "too-tight", Cap: client.Percent(5)})

	s.config = Config{Cluster: s.alice.Cluster, Placers: s.alice.Addrs, Logger: slog.New(slog.DiscardHandler)}
	server := httptest.NewServer(New(s.config))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func submit(t *testing.T, c *client.Client, options client.JobOptions) client.JobID {
	groups := make([][]client.Document, 200)
	for i := range groups {
		groups[i] = []client.Document{{ID: fmt.Sprint(i), Bytes: []byte("a contract")}}
	}
	in := client.InputOf(groups)
	options.FreshBudget = true
	return ok(c.Submit(t.Context(), ok(client.NewJob(t.TempDir(), in, options))(t), in, nil))(t).ID
}

// A visitor is a browser without a screen.
type visitor struct {
	t *testing.T
	http.Client
	url string
}

type answer struct {
	status     int
	path, body string
	header     http.Header
}

func (s *scene) visit(t *testing.T) *visitor {
	return &visitor{t, http.Client{Jar: ok(cookiejar.New(nil))(t)}, s.url}
}

func (v *visitor) read(response *http.Response, err error) answer {
	v.t.Helper()
	defer func() { _ = ok(response, err)(v.t).Body.Close() }()
	return answer{response.StatusCode, response.Request.URL.Path, string(ok(io.ReadAll(response.Body))(v.t)), response.Header}
}

func (v *visitor) get(path string) answer { return v.read(v.Get(v.url + path)) }

func (v *visitor) logIn(token string) answer {
	return v.read(v.PostForm(v.url+"/login", url.Values{"token": {token}}))
}

func TestConsoleOnARealCluster(t *testing.T) {
	s := newScene(t)
	// The later claims change the scene for good, so the order matters.
	for _, claim := range []struct {
		name string
		test func(*testing.T, *scene)
	}{
		{"NothingShowsWithoutALogin", nothingShowsWithoutALogin},
		{"OnlyThisClustersCustomersAndOperatorsLogIn", onlyThisClustersCustomersAndOperatorsLogIn},
		{"AVisitorCannotChooseWhatTheConsoleDials", aVisitorCannotChooseWhatTheConsoleDials},
		{"ACustomerSeesOnlyItsOwnJobs", aCustomerSeesOnlyItsOwnJobs},
		{"UsageIsShownToWhomItConcerns", usageIsShownToWhomItConcerns},
		{"LoggingOutAndSuspensionEndASession", loggingOutAndSuspensionEndASession},
		{"ALinkLeadsToItsJob", aLinkLeadsToItsJob},
		{"ASearchFindsOneOfThousands", aSearchFindsOneOfThousands},
		{"APhoneShowsEverythingOverTLS", aPhoneShowsEverythingOverTLS},
		{"AnUpdateDisturbsNothing", anUpdateDisturbsNothing},
		{"PagesWorkInChromium", pagesWorkInChromium},
		{"TheRunsOfAnUploadStandTogether", theRunsOfAnUploadStandTogether},
		{"WhatCannotBeReadIsUnknown", whatCannotBeReadIsUnknown},
		{"AnOutageIsExplained", anOutageIsExplained},
	} {
		t.Run(claim.name, func(t *testing.T) { claim.test(t, s) })
	}
}

func nothingShowsWithoutALogin(t *testing.T, s *scene) {
	for _, path := range []string{"/", "/jobs/" + s.finished.String(), "/fleet", "/cluster", "/templates/job.html"} {
		if got := s.visit(t).get(path); got.path != "/login" || !strings.HasPrefix(got.header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s led to %s, with %v", path, got.path, got.header)
		}
	}
}

func onlyThisClustersCustomersAndOperatorsLogIn(t *testing.T, s *scene) {
	guessed, foreign, relabelled := s.alice, s.alice, s.invitation
	guessed.Secret = api.NewSecret()
	foreign.Cluster.Envelope[0]++
	relabelled.Role = api.Operator
	for _, token := range []string{"", "garbled", strings.Repeat("x", 2*maxFormBytes), guessed.Encode(), foreign.Encode(), s.invitation.Encode(), relabelled.Encode()} {
		v := s.visit(t)
		if got := v.logIn(token); got.status != http.StatusForbidden || len(token) > 50 && strings.Contains(got.body, token) || v.get("/").path != "/login" {
			t.Errorf("logging in with %.30q gave %d", token, got.status)
		}
	}

	v := s.visit(t)
	request := ok(http.NewRequest(http.MethodPost, s.url+"/login", strings.NewReader(url.Values{"token": {s.alice.Encode()}}.Encode())))(t)
	request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Sec-Fetch-Site": {"cross-site"}}
	if got := v.read(v.Do(request)); got.status != http.StatusForbidden {
		t.Errorf("another site's form logged in, with %d", got.status)
	}
}

func aVisitorCannotChooseWhatTheConsoleDials(t *testing.T, s *scene) {
	decoy := httptest.NewUnstartedServer(nil)
	decoy.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		t.Error("the console dialled an address from a visitor's token")
		return ctx
	}
	decoy.Start()
	defer decoy.Close()
	token := s.alice
	token.Addrs = []string{decoy.Listener.Addr().String()}
	if got := s.visit(t).logIn(token.Encode()); got.path != "/" {
		t.Errorf("the login gave %d: %s", got.status, got.body)
	}
}

func aCustomerSeesOnlyItsOwnJobs(t *testing.T, s *scene) {
	alice, bob := s.visit(t), s.visit(t)
	if list := alice.logIn(s.alice.Encode()); !strings.Contains(list.body, s.held.String()) || !strings.Contains(list.body, "more must enroll") {
		t.Errorf("alice does not see her held job and its reason:\n%s", list.body)
	}
	if list := bob.logIn(s.bob.Encode()); list.path != "/" || strings.Contains(list.body, "/jobs/") {
		t.Errorf("bob's list is:\n%s", list.body)
	}
	if page := alice.get("/jobs/" + s.finished.String()); page.status != http.StatusOK || strings.Contains(page.body, "north") {
		t.Errorf("alice should see her job, without owners' names:\n%s", page.body)
	}
	for path, want := range map[string]int{"/jobs/" + s.finished.String(): 404, "/jobs/" + s.held.String(): 404, "/jobs/x": 404, "/fleet": 403, "/cluster": 403} {
		if got := bob.get(path); got.status != want {
			t.Errorf("bob got %d for %s, want %d", got.status, path, want)
		}
	}
}

func loggingOutAndSuspensionEndASession(t *testing.T, s *scene) {
	v, thief, site := s.visit(t), s.visit(t), ok(url.Parse(s.url))(t)
	v.logIn(s.bob.Encode())
	thief.Jar.SetCookies(site, v.Jar.Cookies(site))
	if thief.get("/").path != "/" {
		t.Fatal("the cookie does not name the session")
	}
	if v.read(v.PostForm(s.url+"/logout", nil)); thief.get("/").path != "/login" {
		t.Error("a copy of the cookie outlived the logout")
	}

	v.logIn(s.bob.Encode())
	ok(0, s.operator.SetStanding(t.Context(), client.StandingRequest{Standing: client.Suspended, Role: client.Customer, Names: []string{"bob"}}))(t)
	if v.get("/").path != "/login" {
		t.Error("a suspended customer is still logged in")
	}
}

func aLinkLeadsToItsJob(t *testing.T, s *scene) {
	v, page := s.visit(t), "/jobs/"+s.held.String()
	short := "/jobs/" + words.ShortID(s.held)
	if form := v.get(short); !strings.Contains(form.body, `name="next" value="`+short+`"`) {
		t.Errorf("the login form forgets the link:\n%s", form.body)
	}
	if got := v.read(v.PostForm(s.url+"/login", url.Values{"token": {s.alice.Encode()}, "next": {short}})); got.path != page {
		t.Errorf("logging in led to %s", got.path)
	}
	if got := v.get("/jobs/too-tight"); got.path != page {
		t.Errorf("the job's name led to %s", got.path)
	}
}

func aSearchFindsOneOfThousands(t *testing.T, s *scene) {
	names := make([]string, 3000)
	for i := range names {
		names[i] = fmt.Sprintf("Household-%04d", i)
	}
	ok(s.operator.Invite(t.Context(), client.Owner, names...))(t)
	v := s.visit(t)
	v.logIn(s.cluster.OperatorToken)
	for path, want := range map[string]struct{ has, lacks string }{
		"/fleet?q=HOLD-2987":              {"Household-2987", "Household-2986"},
		"/fleet?q=hold-2":                 {"after=2104&amp;q=hold-2", "Household-1999"},
		"/fleet?q=hold-2&after=2104":      {"Household-2100", "Household-2099"},
		"/fleet?q=Owner+2":                {"<bdi>east", "Household"},
		"/?show=held":                     {s.held.String(), s.finished.String()},
		"/fleet?q=nobody":                 {"No enrollment's name or number matches", "Household"},
		"/fleet?q=" + longName + "x":      {"no name has more than 200", "Household"},
		"/?q=TIGHT":                       {s.held.String(), s.finished.String()},
		"/?q=alice":                       {s.held.String(), "No job"},
		"/?q=" + s.finished.String()[:6]:  {s.finished.String(), s.held.String()},
		"/?q=" + url.QueryEscape(`"><b>`): {"No job's name", "<b>"},
	} {
		if got := v.get(path).body; !strings.Contains(got, want.has) || strings.Contains(got, want.lacks) {
			t.Errorf("%s should have %q and not %q:\n%s", path, want.has, want.lacks, got)
		}
	}
}
