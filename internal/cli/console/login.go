package console

import (
	"context"
	"net/http"
	"time"

	"capline/internal/proto/api"
)

const (
	cookieName = "capline_session"
	// maxFormBytes is more than a token with the most addresses takes.
	maxFormBytes = 128 << 10
	// callPatience rides out an election. A longer outage shows as an error on a page that reloads.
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

func (s *server) showLogin(w http.ResponseWriter, _ *http.Request) {
	s.render(w, http.StatusOK, view{Template: "login", Title: "Log in"})
}

func (s *server) logIn(w http.ResponseWriter, r *http.Request, logins places) {
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	u, err := s.identify(r.Context(), r.PostFormValue("token"), logins)
	if err != nil {
		s.Logger.Info("login refused", "from", r.RemoteAddr, "code", api.CodeOf(err))
		s.render(w, httpStatus(err), view{Template: "login", Title: "Log in", Body: err.Error()})
		return
	}
	s.Logger.Info("login", "from", r.RemoteAddr, "role", u.Role, "name", u.Name)
	setCookie(w, r, s.sessions.open(u.caller.Token().Secret.Hash(), u, time.Now()), int(sessionLife.Seconds()))
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

// identify asks the cluster whose token this is.
func (s *server) identify(ctx context.Context, text string, logins places) (*user, error) {
	token, err := api.ParseToken(text)
	switch {
	case err != nil:
		return nil, api.Errorf(api.Unauthorized, "%v", err)
	case token.Cluster != s.Cluster:
		return nil, api.Errorf(api.Unauthorized, "this token is for another cluster")
	case token.Role != api.Customer && token.Role != api.Operator:
		return nil, api.Errorf(api.Forbidden, "the console takes a customer's or an operator's token, not an invitation")
	}
	token.Addrs = s.Placers
	u := &user{caller: api.NewCallerWith(token, s.client)}
	u.caller.Patience = callPatience
	return u, logins.do(ctx, func(ctx context.Context) error {
		who, err := api.WhoAmI.Call(ctx, u.caller, api.None{})
		if u.Name, u.Role = who.Name, who.Role; err == nil && who.Role != token.Role {
			return api.Errorf(api.Forbidden, "this is not the token of a customer or an operator")
		}
		return err
	})
}

func (s *server) logOut(w http.ResponseWriter, r *http.Request) {
	s.sessions.close(cookieValue(r))
	setCookie(w, r, "", -1)
	http.Redirect(w, r, "/login", http.StatusSeeOther)
}

func cookieValue(r *http.Request) string {
	if cookie, err := r.Cookie(cookieName); err == nil {
		return cookie.Value
	}
	return ""
}

func setCookie(w http.ResponseWriter, r *http.Request, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: value, Path: "/", MaxAge: maxAge,
		HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode,
	})
}
