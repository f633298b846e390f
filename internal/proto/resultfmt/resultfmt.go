// Package resultfmt is the format of a module's records: as it prints them, as a result stores them, and as a row shows them.
// It runs nothing, so that what only reads records needs no sandbox.
package resultfmt

import (
	"errors"
	"fmt"
)

// The ways in which bytes are refused. Test for them with errors.Is.
var (
	ErrBadOutput = errors.New("the function's output is malformed")
	ErrBadInput  = errors.New("the function's input is malformed")
	ErrBadResult = fmt.Errorf("%w: not a result of this function", ErrBadInput)
)

// A Layout is what a module declares of its lines. The zero value is that of bare labels.
type Layout struct {
	Fields  []string `json:"fields"`
	Vectors []string `json:"vectors"`
	Schema
}
