// Package freeport tells whether a server could listen at an address.
package freeport

import "net"

// Check leaves the address free at once.
func Check(addr string) error {
	defer holdBackForks()()
	trial, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return trial.Close()
}
