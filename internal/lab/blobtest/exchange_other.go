//go:build !linux && !darwin

package blobtest

import (
	"errors"
	"fmt"
)

func exchange(a, b string) error {
	return fmt.Errorf("swapping %s and %s in one step: %w", a, b, errors.ErrUnsupported)
}
