//go:build !linux && !darwin && !windows

package volunteer

import "errors"

func lowerPriority() error { return errors.ErrUnsupported }

func onBattery() bool { return false }
