//go:build !linux && !darwin

package blobtest

import (
	"errors"
	"fmt"
)

// Exchange would swap two names in one step, for which this system has no call.
func Exchange(a, b string) error {
	return fmt.Errorf("swapping %s and %s in one step: %w", a, b, errors.ErrUnsupported)
}
