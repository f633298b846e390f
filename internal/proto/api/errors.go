package api

import (
	"errors"
	"fmt"
)

// A Code is the stable kind of an error, for programs and exit codes.
type Code string

// The codes. Only Unavailable is worth trying again unchanged.
const (
	// Invalid calls are malformed or past a limit.
	Invalid Code = "invalid"
	// Unauthorized tokens are unknown or damaged.
	Unauthorized Code = "unauthorized"
	// Forbidden calls are not for this role.
	Forbidden Code = "forbidden"
	// Barred callers are suspended or revoked.
	Barred Code = "barred"
	// NotFound is also the answer for another customer's job.
	NotFound Code = "not_found"
	// Conflict means that the call contradicts what has already happened.
	Conflict Code = "conflict"
	// Refused jobs could be run by no fleet, or do not fit in the ledgers' memory or the customer's quota.
	Refused Code = "refused"
	// Incomplete jobs lack part of their upload.
	Incomplete Code = "incomplete"
	// Damaged means that stored data failed its check.
	Damaged Code = "damaged"
	// RolledBack means that the ledgers lack what they once confirmed, or cannot show that they have it.
	// They serve nothing until the operator has acted.
	RolledBack Code = "rolled_back"
	// TooLarge replies and messages pass a limit on their bytes, and would do so again.
	TooLarge Code = "too_large"
	// Unavailable calls may or may not have taken effect, and are safe to repeat.
	Unavailable Code = "unavailable"
)

// An Error is a refusal, with words that say what to do next.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error.
func Errorf(code Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf returns the code of the Error in err's chain, or "" if there is none.
func CodeOf(err error) Code {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Code
	}
	return ""
}
