package console

import (
	"context"
	"net/http"
	"net/url"
	"path"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

const (
	// maxFormBytes is more than a token with the most addresses takes.
	maxFormBytes = 128 << 10
	// callPatience rides out an election. A longer outage shows as an error on a page that keeps trying.
	callPatience = 3 * time.Second
)

// A user is the holder of a token that the cluster has accepted.
type user struct {
	Name   string
	Role   api.Role
	caller *api.Caller
}

// IsOperator chooses which links to show. The ledger, not this, decides what a token may read.
func (u *user) IsOperator() bool { return u.Role == api.Operator }

type loginPage struct {
	// Next is the page that the visitor asked for.
	Next    string
	Problem *problem
}

func askToLogIn(w http.ResponseWriter, r *http.Request) {
	http.Redirect(w, r, "/login?"+url.Values{"next": {r.URL.RequestURI()}}.Encode(), http.StatusSeeOther)
}

// pageHere turns any text into the address of a page of this console, so that a link cannot send a visitor on to another site.
func pageHere(text string) string {
	given, err := url.Parse(text)
	if err != nil {
		return "/"
	}
	page := path.Clean("/" + given.EscapedPath()) // A slash in a job's name stays escaped.
	if query := given.Query().Encode(); query != "" {
		page += "?" + query
	}
	return page
}

func (s *server) showLogin(w http.ResponseWriter, r *http.Request) {
	s.render(w, http.StatusOK, view{Template: "login", Title: "Log in", Body: loginPage{Next: pageHere(r.FormValue("next"))}})
}

func (s *server) logIn(w http.ResponseWriter, r *http.Request, logins places) {
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	next := pageHere(r.PostFormValue("next"))
	u, err := s.userOf(r.PostFormValue("token"))
	if err == nil {
		err = logins.do(r.Context(), u.identify)
	}
	if err != nil {
		s.Logger.Info("login refused", "from", r.RemoteAddr, "code", api.CodeOf(err))
		s.render(w, httpStatus(err), view{Template: "login", Title: "Log in", Body: loginPage{next, new(problemOf(err, u.Role, false))}})
		return
	}
	if u.Name == "" {
		next = "/cluster"
	}
	s.Logger.Info("login", "from", r.RemoteAddr, "role", u.Role, "name", u.Name)
	setCookie(w, r, s.sessions.open(u.caller.Token().Secret.Hash(), &u, time.Now()), int(sessionLife.Seconds()))
	http.Redirect(w, r, next, http.StatusSeeOther)
}

// userOf takes a token at its word, if it is of a kind that may log in.
func (s *server) userOf(text string) (user, error) {
	token, err := api.ParseToken(text)
	switch {
	case err != nil:
		return user{}, api.Errorf(api.Unauthorized, "%v", err)
	case token.Cluster != s.Cluster:
		return user{}, api.Errorf(api.Unauthorized, "this token is for another cluster")
	case token.Role != api.Customer && token.Role != api.Operator:
		return user{}, api.Errorf(api.Forbidden, "the console takes a customer's or an operator's token, not an invitation")
	}
	return user{Role: token.Role, caller: s.cluster.As(token)}, nil
}

// identify asks the cluster whose token this is. With no quorum nobody can say, but a ledger that knows
// the token for an operator's still tells its health. That lets the operator in, with no name.
func (u *user) identify(ctx context.Context) error {
	if u.IsOperator() {
		if health, err := api.ClusterStatus.Call(ctx, u.caller, api.None{}); err == nil && health.Leader(layout.Directory) == 0 {
			return nil
		}
	}
	who, err := api.WhoAmI.Call(ctx, u.caller, api.None{})
	u.Name = who.Name
	if err == nil && who.Role != u.Role {
		return api.Errorf(api.Forbidden, "this is not the token of a customer or an operator")
	}
	return err
}

func (s *server) logOut(w http.ResponseWriter, r *http.Request) {
	s.sessions.close(cookieValue(r))
	setCookie(w, r, "", -1)
	http.Redirect(w, r, "/login", http.StatusSeeOther)
}

// cookieName has the console's port, since a browser gives a host's cookies to all of its ports.
func cookieName(r *http.Request) string { return "capline_session" + (&url.URL{Host: r.Host}).Port() }

func cookieValue(r *http.Request) string {
	if cookie, err := r.Cookie(cookieName(r)); err == nil {
		return cookie.Value
	}
	return ""
}

// setCookie makes it Lax, so that a link from a mail or a chat opens its page. No GET changes anything.
func setCookie(w http.ResponseWriter, r *http.Request, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName(r), Value: value, Path: "/", MaxAge: maxAge,
		HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteLaxMode,
	})
}
