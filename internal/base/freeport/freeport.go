// Package freeport tells whether a server could listen at an address.
package freeport

import (
	"context"
	"net"
)

// Check leaves the address free at once.
func Check(addr string) error { return try(net.ListenConfig{}, addr) }

// CheckUnused is Check, and on Linux also fails if a server has closed a connection there in the last minute.
func CheckUnused(addr string) error { return try(withoutReuse, addr) }

func try(config net.ListenConfig, addr string) error {
	defer holdBackForks()()
	trial, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return err
	}
	return trial.Close()
}
