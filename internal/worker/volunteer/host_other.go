//go:build !linux && !darwin && !windows

package volunteer

import (
	"errors"
	"time"
)

func lowerPriority() (restore func() error, _ error) {
	return func() error { return nil }, errors.ErrUnsupported
}

func unusedFor() (time.Duration, error) { return 0, errors.ErrUnsupported }

func onBattery() bool { return false }
