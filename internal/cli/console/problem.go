package console

import (
	"errors"
	"net/http"

	"capline/internal/proto/api"
)

// A problem is why a page or a login failed.
type problem struct {
	Title, Detail string
	// An Outage is the cluster's fault, and then an Operator is told where to look.
	Outage, Operator bool
	// Ordinary tells that nothing has gone wrong.
	Ordinary bool
}

// The cluster does not tell a deleted job from another customer's.
var errNoSuchJob = api.Errorf(api.NotFound, "It was deleted, with its documents and results, or it is not yours.")

// problemOf keeps an outage's cause, which may name the servers' paths and addresses, for an operator who has logged in.
func problemOf(err error, role api.Role, trusted bool) problem {
	p := problem{Title: http.StatusText(httpStatus(err)), Detail: err.Error(), Outage: isOutage(err), Operator: role == api.Operator}
	if errors.Is(err, errNoSuchJob) {
		p.Title, p.Ordinary = "There is no such job", true
	} else if api.CodeOf(err) == api.RolledBack {
		p.Title = "The cluster is halted"
	} else if p.Outage {
		p.Title = "The cluster cannot answer"
	}
	if p.Outage && !trusted {
		p.Detail = ""
	}
	return p
}

func isOutage(err error) bool { return httpStatus(err) == http.StatusServiceUnavailable }

func httpStatus(err error) int {
	switch code := api.CodeOf(err); {
	case err == nil:
		return http.StatusOK
	case code == api.NotFound:
		return http.StatusNotFound
	case code == api.Invalid:
		return http.StatusBadRequest
	case code == api.Unauthorized || code == api.Forbidden || code == api.Barred:
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}
