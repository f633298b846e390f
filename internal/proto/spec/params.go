package spec

import (
	"errors"
	"fmt"
)

// MaxParamsBytes is the size of a function's largest parameters, which come with every task.
const MaxParamsBytes = 32 << 10

// CheckParams refuses parameters that the function could not be given.
func (s Spec) CheckParams(params []byte) error {
	if len(params) > 0 && s.IsBuiltIn() {
		return errors.New("the built-in classifier takes no parameters")
	} else if len(params) > MaxParamsBytes {
		return fmt.Errorf("a function's parameters have at most %d bytes, not %d", MaxParamsBytes, len(params))
	}
	return nil
}
