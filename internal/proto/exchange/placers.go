package exchange

import (
	"hash/crc32"
	"strings"
)

// maxPlacers bounds the bytes of a list of placers.
const maxPlacers = 64 << 10

// Placers are the addresses that the operator has added to those in every invitation, with spaces between them.
// They come sealed from the directory, since a placer could otherwise draw every machine to itself.
type Placers string

// PlacersOf lists addresses.
func PlacersOf(addrs []string) Placers { return Placers(strings.Join(addrs, " ")) }

// Addrs returns the addresses.
func (p Placers) Addrs() []string { return strings.Fields(string(p)) }

// Digest lets a heartbeat say which list its machine has. That of the empty list is zero.
func (p Placers) Digest() uint32 { return crc32.ChecksumIEEE([]byte(p)) }
