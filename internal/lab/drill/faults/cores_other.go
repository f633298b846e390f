//go:build !linux

package faults

import "errors"

const canConfine = false

func confine(int) error { return errors.ErrUnsupported }

func release(int) error { return errors.ErrUnsupported }
